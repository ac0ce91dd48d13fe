# A reversal applied twice, or undid less than its trade

**Found by** model testers (I11, I18, and the lead on keyless reversals), and in a model's review of this journal (J1, J19). All had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| A reversal with its trade's time was booked again the next night: −91 instead of 9 | That time is exempt from the order, and nothing else recorded the row | The closing file [lists reversals](../../decisions/what-a-closing-file-can-show.md) |
| A trade that never existed was reversed | No comparison | Refused if its time is after the book's last. Other cases cannot be shown |
| A keyless reversal created a book | It might have had its trade in the input | Refused if it is the book's first event, or its trade precedes that |
| Cash −155.05 and fees −4.9 instead of −150.05 and 0.1 | A settlement had moved the fee into the cash | A settlement is an event that no reversal crosses |
| A reversal with a null fee refunded nothing | Null was 0 | Refused, unless the trade is in the input |
| A reversal crossed a split that a handwritten opening file did not mention | An absent column meant "none" | It means `unknown`. The book's first dated event then bounds the unknown part |
| A second bust beside a converted morning gave −93 instead of 7, and a reinstated trade moved behind a split | A converted file lacks the keys that it has cancelled | After such a file, an unmatched reversal with a key is refused, and so is `reinstate_cancelled` |
| `last_time` and `last_event` differed from one replay of both nights | A reversal that finds its trade is no event | It counts for the times and hashes as if it were. `--merge-by time` sorted only events at first, and now also those reversals |
| A reversal crossed a settlement that release 0.4.0 had closed or converted, and was refunded to the fees | That release recorded no settlement | Each book's last event in such a file counts as one. A converted file with a reversal is searched for settlements of that book |
| A trade was reversed by its own key, and on a later night by its correction's key | The id of a reversal was one hash of the key and the values | 12 of its 30 bits now omit the key. Equal values and an equal second of `original-time` are refused under any key |

**Rejected:** refunding a settled fee to the cash. It needs a new kind of event in the kernel, the verifier and three formats, and the
trade's time in any case. Also a column of its own for settlements, so that trades without a fee could cross them: a feed that settles fees has fees.

**Cost:** more reversals need `original-time`, and one of a trade before a settlement needs its night replayed. A handwritten opening file, or a
closing file of 0.3, needs the column `last_position_time`. A file of 0.4.0 cannot show whether a settlement came before or after a trade: fees of 0 follow a settlement and a feed
without fees alike. So each reversal of a trade that it has booked is refused, until the user states that there was none. Exempting nights without a fee rate was rejected, because the closing file
must carry the doubt to later nights, which may declare fees.

**Two keys of one trade.** Recording a corrected trade's other keys with its reversal would work only if both are in one input, so a chain of nights would close with another file than one replay.
Without a time of day, the second reversal has the same bytes as that of an equal trade, and [no bounded file](../../decisions/what-a-closing-file-can-show.md) tells them apart. With one, two equal fills
of one second that are reversed on different nights now need `--duplicates keep`.

**Tests:** `SuccessiveNights.{AReversal…,NoNumberOfReversalsHidesARepeatedOne,AReversedTradeIsInTheOpeningBooks,AMergedChainHasTheHashesOfOneReplay,ATradeIsNotReversedAgainByTheKeyOfItsCorrection}`,
`StoredInput.NoLaterRowAmendsATradeThatItsConversionHasRemoved`.
