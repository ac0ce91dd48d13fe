# One column hid another of its kind

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
An empty `Trade date` turned the order check off beside a filled `Date`. `Price multiplier` 1 hid `Contract multiplier` 100,
an empty `Exec ID` hid a repeated `Trade ID`, and an empty `ExecRefID` hid `Original trade ID`. A second side column was
compared only in the first rows, and `Description` = `Dividend` was a purchase in a file without sides.

## Cause
The reader chose one column for each role by its name, and made some checks only on the sample of rows.

## Fix
All multipliers, strikes and references are checked. Identifiers and times fall back to the next column for each row, and
where one column must be chosen, one with values wins, except for the [time of the trade](late-trade-date.md). `ID` does not replace a missing `Trade ID` of single rows, because it
may number the rows of its file and would then hide an overlap. The second side is compared in every row. Without a side
column, a remark must not name another event.

Tests: `ColumnRoleTest`.
