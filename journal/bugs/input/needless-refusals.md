# Refusals of files that release 0.3 read correctly

| Symptom | Fix |
|---|---|
| A second batch with the date or the second of the opening book's last time | Accepted unless the input has that book's last trade or event |
| Sequence numbers that restart each day, or are those of several venues | They order only rows that the times do not |
| A trade booked again under the identifier of its cancellation | A cancellation frees an undeclared key |
| `Exec ID` beside `Trade ID` or `ID`; `Trade date` beside `Date` | The specific name wins. A row that has only the other value is refused |
| MiFID's `CANC` and then `NEWT` or `AMND` (the release refused these too) | The schema key `reinstate_cancelled` |

**The second batch.** No summary of fixed size shows an overlap that begins in the middle of a day, so the replay scans
its input for the opening hashes, and only in this case. A host with only its share cannot, and still refuses. The hash
of a keyed event with a date now omits its values, so a night that is delivered again with a corrected last price is still
recognised. Without keys it is not, if the last trade and event of every book have changed.

The first version of this was wrong. A closing file of a version 7 input has a hash of the whole input, which no event
matches, so a second delivery of its last day was applied. Such a hash now has a mark, and keeps the strict rule.

**Reinstatement** is declared and not the default, because in FIX a correction after a cancellation is a fault in the
order of the rows. The second report takes the first one's index, as a correction does. It carries the original time, and
would otherwise be out of order.

**Kept as refusals:** a shared `Transaction ID` with other values, which may be an unmarked correction; `Type`, `Amount` or
`ISIN` beside the column that has their role, since each can change a trade's meaning; combining input of earlier
versions, whose books may hide accounts; and a last number without a line end.
