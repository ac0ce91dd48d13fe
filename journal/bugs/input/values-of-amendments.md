# Amendments whose values were not compared

A model tester found the first row (I9). The seeded properties in `night_property_test.cpp` found the others. All had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| A cancellation removed a trade with another symbol, side, currency or fee | Half a book and a side without a quantity were dropped, and the others were never read | All are compared, and so are the amount and the original time. A converted trade has its book's currency |
| An old correction, delivered again, undid a later one (seed 566) | Only `--duplicates skip` looked for repeated corrections | Refused if it is in another file, or its time differs from the later one's. A correction back to earlier values still applies |
| With `--where account=NORTH`, a correction moved yesterday's trade to SOUTH, and NORTH kept it (seed 334) | A correction into an omitted book without a selected trade was taken to have an omitted one | The stage `find omitted trades` looks for it, and a missing one is refused as without the filter |

A fee or an amount of 0 is null, and signs are ignored, because feeds repeat, negate or clear them. An amount is not compared if its charges are null.

**Rejected for the filter:** keeping omitted trades as amendments, which would pass each through the join at microseconds a row; and as rows without
values, which every check of times and file boundaries would have had to skip. A list beside the rows has no block if a file has no selected row.

**Cost:** a filtered input with such a correction is parsed twice: 1.36 instead of 0.70 s of CPU for 3 million rows, in one run. A compressed file is parsed again on one thread.

**Tests:** `CancellationValues`, `CorrectionValues`.
