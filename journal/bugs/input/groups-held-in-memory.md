# The merge and the join held whole groups of rows

A model tester found the first of these (S7). The others showed when I gave about 20 kinds of input at one and at ten times their size to the
command, and checked the positions, the time and the memory. S2 and S3 had lost their [quadratic loops](three-quadratic-loops.md), but not their memory.

| Input | Cause | Fix |
|---|---|---|
| `--merge-by time` with long kept values | Partitions and pieces were bounded only by rows | A row is sampled with a weight of one for each 64 bytes. A piece ends at 128 KiB of text |
| Equal trades whose keys differ in their scope (S2) | The check of spellings held each row of its group | The group's hash has all parts that two keys share. Rows with different null parts meet in a second sort, which holds only the shorter keys |
| Dividends of one day and price (S3); equal trades at many times beside a file with dates | The check of equal rows held a row for each quantity and time | A second sort by quantity, by time and by both. Each group remembers its first rows |
| Dividends with and without quantities | Each without one visited all with one | The same |
| Reversals of earlier nights | Each was inserted into a sorted vector | A block sorts them once, and blocks are merged |
| Long rows in a join | A sorter's run had 16,384 rows of any length | A row counts once more for each 512 bytes. The partition count uses the mean row's size |

The times are of three runs on 3 cores, under a load of 40 to 100 on 32. "Before" is one run. All books were right.

| Input | Before | After | After, a tenth of the input |
|---|---|---|---|
| 40,000 rows of 8 kB, merged | 5.0 s, 1,432 MiB | 2.3 to 2.9 s, 259 MiB | 0.4 to 0.7 s, 153 MiB |
| S2, 2 million rows | 14.7 s, 1,175 MiB | 6.2 to 7.7 s, 140 MiB | 0.7 to 1.1 s, 57 MiB |
| S3, 2 million rows | 6.2 s, 1,882 MiB | 4.0 to 4.5 s, 117 MiB | 0.5 to 0.8 s, 58 MiB |
| 2 million times beside a date | 4.7 s, 1,362 MiB | 3.9 to 4.7 s, 115 MiB | 0.5 to 0.7 s, 53 MiB |
| 200,000 dividends, half with quantities | Over 60 s | 0.5 to 0.6 s, 57 MiB | 0.1 to 0.2 s, 36 MiB |
| 2 million reversals | Over 60 s | 4.5 to 6.8 s, 404 MiB | 0.8 to 1.1 s, 107 MiB |
| S8, 20,000 files and 60,000 books | Already linear | 6.9 to 8.5 s, 450 MiB | 0.8 to 1.0 s, 69 MiB |

The merge needs no more memory than the same rows without it (272 to 314 MiB). With the new groups alone, S2 still took 11.7 s, 15 times
its tenth, because 122 runs needed two passes of a merge. The fan-in is now 256 instead of 32, which moves that step to 4 million rows in one task.

**A missed repetition.** I compared the old and the new program on 600 random sets of small files. They differed once. If one file has
no times, a group has the rows of all days, and the old check compared a dated row only with the group's first. So it missed the
repetition of a later day, and the row applied twice unless another check refused it: 0.4.0 replays the
files of the new test with status 0. The first row of each day is now compared too.

**Tests.** `ResourceUse.AMergeByTimeDoesNotHoldAllLongRowsAtOnce`, `ResourceUse.AGroupOfSimilarRowsIsNotHeldInMemory`, `EqualRows.*` and
`AmendmentHistory.EachIdKeepsItsFirstBookedReversal`. The last checks only the result, since no test asserts a time.

**Still linear in memory:** the ids of booked reversals, which the converted input stores; the spellings of one key; equal events of a
whole position in one account; corrections into omitted books; and [the amendments of one trade](frequent-key.md).
