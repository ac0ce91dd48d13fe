# A filter turned a check off

An independent model tester of trade input found these. Each file was refused or read correctly without `--where`, and wrongly with it.

| Case | Cause |
|---|---|
| `--where` omits a type `Cancel` | Omitted rows had a shorter list of checks than kept rows |
| `--where` omits a cancellation by its venue | Only a filter on a status column checked what it omitted |
| `--where` omits a partial fill | Only a column such as `Last qty` made that an error |
| `--where` disables a second status | One flag stood for all status columns |
| A filter skips a second header | Filters ran before the header was recognised, so quantity and price were swapped |

## Fix
All marks of an omitted row are read, unless the filter omits its whole book. A selection applies to its own column;
only a selected message type, such as `ExecType`, still makes an unknown state that of the order. A header with other
columns is refused before any filter.

The exact rule would refuse an omitted row only if it matches a kept trade. That needs a search of 65,536 rows for each
cancelled order, on the thread that orders the chunks, and was not built. A `Cancelled` status is therefore refused if the
row has an identifier, and taken for an order if it has none, which keeps `--where status=Filled` working on plain lists
of orders.

Cost: `--where` on a venue or a date needs `--where-not` for the cancellations that it omits.

Tests: `FilterTest` and `SkippedRowTest.NoFilterSkipsAHeaderWithOtherColumns`.
