# The row table grew with the rows

**Found by** an independent model tester of the reader's fixes. The [row table](converted-files-lost-their-checks.md) had 82 bytes for each
amount of a financing event, dividend or close-out. Every manifest stored all of it, and every launcher decoded it: by extrapolation, 19 GB
and 50 GiB for 3 billion rows.

## Fix

The table has the first 65,536 amounts, and at most 20 more for each book. An amount bounds the magnitude of a position, and so the opening position.
For each book, the rows with the tightest lower and upper bounds are kept, for a long and for a short position, in four groups with different rules.
So are rows that fail after a close-out or with an opening position of 0. Keeping rows instead of intervals preserves the format, the line numbers
in messages and the merging of converted files. `--row-order reverse` knows the positions only at the end, so it spills its rows to a temporary file.
The dated events (131,072) and identifiers (65,536) were already bounded.

An exact constraint is unbounded: each unsigned amount excludes its own interval of opening positions. A plain sample would miss nearly every single wrong row.

The tester's 60 million rows, 7.7% with amounts, in one run each:

| | Without a table | Unbounded (the tester's run) | Bounded |
|---|---|---|---|
| Peak memory of `convert` | 259 MiB | 1,455 MiB | 293 MiB |
| Manifest | 5 KB | 387 MB | 14 MB |
| Peak memory of a launcher | 5 MiB | 1,050 MiB | 44 MiB |

## Cost

After the first 65,536 amounts, a wrong one can pass, also in the replay of a CSV file: if its book has unsigned amounts both while long and while short,
if the payment lies between two readings of its row or has another currency, or if only some amount columns are signed and only its sign is wrong.

Tests: `RowTableTest.ALongFileStoresOnlyTheTightestAmountsOfEachBook`, `ALongFileStoresAWrongAmountAmongCorrectOnes` and
`TheSpilledAmountsOfAReversedFileKeepTheirPositions`. `KnownIssueInputTest.ALongFileCanLoseAWrongAmountOfABookThatChangesSides` shows the cost.
