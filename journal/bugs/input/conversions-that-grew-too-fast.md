# Conversions whose time or memory grew faster than their input

A model tester ran each feature at ten times its usual size. The figures are of the tester's scripts, on four shared cores; those before the fix are the tester's.

| How it showed | Cause | Fix | Before | After | Test |
|---|---|---|---|---|---|
| 20 filters, a million rows, 40,000 accounts | Only 4,096 values were cached, and each other row was compared in every spelling | The cache admits all books' names, and two plain codes differ without being parsed | 14.8 s of CPU time | 0.83 s | `CodeReader.*`, `CompareField.*` |
| 10,000 listed `values` | The same, with a linear search | An ordered set, by the text without case | Over 60 s | 0.3 s | `CodeSet.*` |
| 20,000 files with 50 reversals of one book | Each block's reversals were merged into all earlier ones | One sort at the end | `check order` 39 s | 0.9 s | `BookScanner.ItSortsTheReversalsOfManyBlocksOnce` |
| 60,000 files with equal events | Each was compared with all earlier ones | They are grouped by key columns, and indexed by time | `check order` 45 s | 0.3 s | `FileChecker.*`, `TimeIndex.*` |
| 3 million corrections in omitted books | Each was a part of a task's result, which all hosts get | They are joined with the omitted keys by partition | 1,551 MiB | 441 MiB | `FilteredAmendment.TheSummaryOfAJoin*`, `ManyPartitions*` |
| 1,200 kept values of 900 kB | A rank holds a cell, which had up to 4,096 events | Each KiB of kept values counts as an event for the step count | 2,250 MiB; 5,414 with output, export and verification | 407 and 762 MiB | `LongRows.*` |

## Wrong guesses
- A larger cache alone left 3.9 s, 14 times the cost of a tenth of the input: each task has its own cache. The comparison itself had to be cheap.
- I first derived the step count from the blocks' sizes, and nothing changed. Blocks are packed, and the tester's values repeat. Each block now counts its kept bytes.

## The omitted keys
Sending every omitted key to its partition would shuffle most of a filtered night for one reversal. Each partition of the amendments therefore returns a Bloom filter of its keys (2 bytes for each, from 128 KiB to 32 MiB in all),
and the second parse sends only the keys that pass. This costs two or three more stages, on the nights that already needed the second parse.

## What remains
- The step count follows the mean length, so a few thousand long rows together in a large input still fill one cell (`KnownIssueLongRows.*`). Following the longest block would give a billion short rows the steps of those few.
- A binary trade file has segments of 4,096 events, and its format allows no fewer than 128. Converting the 1,200 rows took 3,072 MiB, and replaying that file with output 5,424 MiB.
- With a surcharge the result depends on the steps, so their default stays.
