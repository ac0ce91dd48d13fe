# Two identifier columns shared one namespace

An independent model tester of clients and connectors found this regression of the fixes in
[columns-that-hide-others.md](columns-that-hide-others.md). The wrong books had status 0.

## Symptom
A row with `Exec ID` 1002 and an equal one with only `Trade ID` 1002 were one trade under `--duplicates skip`, and were
refused without it. Two fills of one `Trade ID` without an `Exec ID` were refused too.

## Cause
The identifier fell back to the next column for each row, but its column was recorded only for the whole file.

## Fix
Each row records its column. Two columns that occur in one file never match, also for a cancellation. Beside a filled
`Exec ID`, a `Trade ID` repeats only with equal values. The overlap check compares the columns of the two rows; reading it
showed that a row which had lost its `Exec ID` in the second export would have counted twice. Salting the hash of the
fallback column was rejected, because the first 20 rows decide which column that is, and two exports can differ in them.

Cost: 8 more bytes for each recent row, about 1 MiB.

Tests: `RepetitionTest.TwoIdentifierColumnsOfOneFileAreNumberedIndependently`,
`RepetitionTest.AnOverlapIsRefusedIfOnlyOneRowHasAnExecutionIdentifier`.
