# A trade date after the first rows was not checked

An independent model tester of clients and connectors found this regression of the fixes in
[columns-that-hide-others.md](columns-that-hide-others.md). The wrong books had status 0.

## Symptom
After 20 dividends with only a `Date`, a split whose `Trade date` preceded that of the purchase above it was applied.

## Cause
A column with values in the sample outranked the time of the execution, which became a mere fallback.

## Fix
The time of the execution ranks first again. If it is empty in the sample, the best other column is a fallback whatever its
name or zone is, and the columns that have values decide which date belongs to the time. Restoring the rank alone would
have left a file with an empty `Execution time` and a `Time UTC` unchecked.

Tests: `ColumnRoleTest.ATradeDateThatFirstOccursAfterTheSampleIsChecked`, `ColumnRoleTest.AnEmptyTimeOfTheTradeHidesNoDate`.
