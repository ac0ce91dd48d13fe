# Comparing identifiers took too much space

**Found by** an independent model tester of trade files.

| How it showed | Cause |
|---|---|
| One file with two forms of time needed 4 to 8 times the temporary space | Every row whose form differed from the first row's was copied twice, at 120 bytes each, once for cancellations that did not exist |
| Combining a converted file that repeats one identifier took 716 MiB for 3 million rows | All rows with one key are in one partition, which is sorted in memory |

## Fix

A first pass writes 24 bytes for each key: its hash, its index and a class. Rows of one class need no comparison, because they are in one converted file, or are live rows of one CSV file with one form of time.
The pass streams its partitions, so its memory depends on the distinct keys. Only rows whose key occurs in several classes are copied. The file of `IdentifierLog` is released before that pass.

Taking the most frequent form as the regular one was considered, but does not help a file with three zones, and the bitmap of irregular identifiers saturates on long inputs.

| Bytes a row in `$TMPDIR`, 2 million rows, one run | Before | After | With one form |
|---|---|---|---|
| Three zones | 203 | 50 | 46 |
| The first row in another zone | 283 | 46 | 46 |
| Two identifiers, and a first row without a time of day | 543 | 66 | 66 |

Cost: one more pass over the identifiers and one bit of memory for each key, if any key is shared. Its time was not measured.

Tests: `ComparisonSpaceTest`.

## Still open

Identifiers that restart each day share their keys across files or forms of time, and are still copied. If two inputs share one identifier, all its rows are in memory.
An external sort of large partitions would bound that, and was not attempted for lack of time. `KnownIssueSharedIdentifier` shows it.
