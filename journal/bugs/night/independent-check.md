# An independent check of the whole night

A model that had written none of the replay wrote a feed generator and an oracle in Python, with scaled integers. It compared the closing books, the stored records
and every exported column, as PyArrow and DuckDB read them. Each host had its own directory on one machine.

| Promise | How it was tried | Result |
|---|---|---|
| Exact books and records for any layout | 1 to 7 hosts; odd rank, step and partition counts; plain, gzip, zstd and Parquet files, some without rows; quoted line ends across byte ranges; amendments at any distance; duplicates, fees, reversals, opening books, `--merge-by time` | Held |
| One earliest error, and no commit | Three bad rows of six kinds, on three host counts | Held |
| A lost host costs only time | Kills, pauses, drains and restarts with old or empty disks, at the first file of each stage | Held, except that a drain and a kill in quick succession removed both copies of the events. A drain now hands over all its copies |
| `--resume` on other hosts and ranks | Kills and stops of all hosts, with erased or swapped disks | Held |
| No result from mixed input | Files that change in or between jobs, unequal copies, lists and options, stale directories | Broken three times: [annotations](resume-kept-old-annotations.md), [lists](majority-started-with-a-shorter-list.md), [copies](incomplete-copy-was-read.md) |
| A full disk evicts its host | A small tmpfs | [Broken](one-full-disk-failed-the-night.md) |
| Data of release 0.3.0 | Its binary files, shards, shares, closing files and interrupted runs | Held. `replay --export` fails for such a run on local disks, and `records --export` works |

The oracle first disagreed on three facts that the manual had not stated: a corrected trade has the row and kept values of its correction, kept text is trimmed,
and a book exists even if all its trades are cancelled. DuckDB also needs the quote character for a CSV export whose first rows have no quotes.

Network partitions and power loss were not tried.
