# A file for each of a million partitions

**Found by** a model tester (J25). A loop with the documented 2^20 partitions had written 800,000 files for one step when it was ended after 100 s.

**Cause.** Each partition had its own file, which costs 0.25 ms to create and synchronise. The time was linear: 16.6 s for 2^16 partitions, and 70 s for 2^18, on three ranks and loaded cores.

**Fix.** If a rank has more than 64 partitions, 256 consecutive ones share a `combined-` file, for their own blocks and for copies. After 64 MiB they continue in files of their own, whose cost that much output hides.
Readers already handled files of several partitions. The name now tells a reader of a range which files it can skip.

| Replay of 3 million events, one run each | Before | After |
|---|---|---|
| 2^16 partitions, two steps | 16.6 s, 65,539 files | 1.7 s, 261 files |
| 2^20 partitions, one step | Not run again | 20 s, 4,101 files; `records --check` takes 17 s and 6.6 GB |

A block still takes at least 4 KiB, so that step has 4.1 GB. The alignment keeps a torn write from damaging an earlier block, and the manual now states it.

**Wrong guess.** Combined files for the whole run looked simpler. But catalogs and readers keep an entry for each block of such a file, because no two adjacent ones have the same partition. With 300 partitions on a rank, that would have
been 600 MB for each hour.

**Earlier releases** ignore these files. Their readers report missing output, and their resumes recompute it.

**Tests.** `ManyPartitions.*`, and `FileCatalog.EachPartitionHasOneRangeInACombinedFileUntilItRepeatsAStepOrTheFileIsFull`. The expected failure used 64 partitions, which keep their own files, because a rank holds that many open.
With combined files forced for every run, the nine fault sweeps of two copies passed once.
