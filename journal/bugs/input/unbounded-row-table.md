# The row table grew with the rows

**Found by** an independent model tester of the reader's fixes. The [row table](converted-files-lost-their-checks.md) had 82 bytes for each
amount of a financing event, dividend or close-out. Every manifest stored all of it, and every launcher decoded it: by extrapolation, 19 GB
and 50 GiB for 3 billion rows.

## First fix: the tightest bounds (version 5)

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

## Second fix: all amounts, on disk (version 6)

That bound let a wrong amount pass with status 0: if its book had unsigned amounts both while long and while short, if the payment lay between two readings of its row
or had another currency, or if only its sign was wrong. The tester's complaint had been memory, and dropping rows was the wrong answer to it.

The table keeps the first 65,536 amounts. All others are in compressed blocks (`BlockList`), which the launcher checks one at a time. Shards have them in a file `amounts`,
which [every host must have](late-shards-skipped-the-amounts.md).

A set of feasible opening positions for each book was considered. It stays small for plain amounts, but each row in another currency excludes a narrow interval of its own.

Cost: 14 bytes for each further amount, in every share, and each launcher reads them all. By extrapolation, 3 billion rows with 1% of amounts add 0.4 GB to a share of 3.4 GB.
Converting 3 million rows with 7.7% of amounts took 1.14 to 1.29 s and 203 to 212 MiB, against 1.22 to 1.25 s and 195 to 215 MiB, in three alternating runs on 3 cores.
A file of version 5 lacks the dropped rows, and must be converted again.

Tests: `RowTableTest.ALongFileKeepsAWrongAmountOfABookThatChangesSides`, `TheLaterAmountsOfALongFileBoundTheOpeningPosition`, `ALongFileStoresAWrongAmountAmongCorrectOnes`,
`TheSpilledAmountsOfAReversedFileKeepTheirPositions`, and `RowListTest.EachShareChecksTheAmountsAfterThoseOfTheManifest`.
