# The conversion as stages of tasks

## The problem
Every host parsed the whole input: about 95 minutes for a night whose steps take seconds. The reconciliation already had the shape of
a shuffle and a scan ([the join](exact-key-join.md), [the summaries](batch-summaries.md)), but it shared one spool and one book numbering in memory.

## The design
A **block** of up to 1.5 million rows is the unit of all work after the parse. Its bytes depend only on its rows: books are numbered by their
first use in the block, not by thread. So the blocks on a host's disk are a cache, which is checked by checksums and refilled by parsing.
Between stages, every rank derives the same layout from the tasks' small results, and makes no other collective call. A restarted rank
simply runs the chain again.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Key spellings need a second hash of each row | One entry of 8 bytes: 31 bits of the folded key's hash, and 6 bits each of the exact key and of the values. Rows are candidates if the first part and either tag agree | Two entries would be 16 of the 60 bytes that a row may send. The folded hash alone makes every row a candidate if venues count from 1 |
| The fingerprint | A polynomial modulo 2^61 − 1 | A sum of hashes of event and index needs the index, which is known only after the same pass |
| The quote state of a range | A scan stage, only for files that are divided | Guessing it would parse about half the ranges of a fully quoted file twice. Not built |
| Conventions, footers and trailers across ranges | Parse speculatively, append the states, and parse a range again if that fails | |
| Copies of a divided file that differ | A host first hashes the ranges that were scanned from another copy. An equal signature (size, inode, times and file system) skips that | Trusting the size mixes two versions. Binding a file to one copy stops the job when that host is lost |
| Copies that no task reads | After the parse, a task for each file returns the signature of a verified copy, usually the parsed one. Each host then hashes its copies with other signatures, and drops the pages that this has cached | Comparing only sizes made the books depend on the parsing host. Hashing in the survey reads the parsed copy twice. A task for each copy would wait for a lost host. Without signatures, each host reads all of a shared file system |
| Checks across blocks | A separate pass before `pack` | Within `pack` it would save a read of the spool, but the set would be committed before the check |
| The books' summaries and names | Partitioned by book | As results of the tasks, each of 4,096 ranks would decode about 40 MB |
| Files without keys | Their blocks go through a shuffle, and one task compares each pair of files | Digests of the rows would be larger than the packed rows |
| `--merge-by time` | A sample sort of the final events | Sorting the raw rows first would lose the checks of whole files, and put a cancellation with its trade's time before or after it by chance |
| A local conversion | The same stages in a job of one rank. The command is its own agent, so it stays one file | A second runner without the library. It would be faster for tiny inputs: the replay's unit tests went from 12 s to 33 s, under different loads and with a new test of 4 s |

## Wrong guesses
**Hashing all files first looked free**, at 17 bytes a row. On 64 machines with cold caches the survey took 2.1 to 4.7 s, and half the files were then read
again on their other host. A fresh job now hashes an undivided file in the task that parses it. Only a resume hashes first.
Neither compared an unread copy, which `compare copies` now does. Its time on 64 machines has not been measured.

**A sparse shuffle looked cheap.** But it has a piece for each task and partition, whatever its bytes. 2,048 tasks returned 12 MB of candidates to 3,000 blocks
in 6 million pieces, with three copies, and each block made 16 requests for them. `match`, `fetch`, `join` and `summarize` took 16 to 20 s together.
Partitions now grow to 48 MB before there are more than 128, and a small partition is one cell.

**The page cache looked free.** In those virtual machines, new pages were 20% of all CPU time in the parse stage. Direct I/O would avoid that, but on a slow disk it
would cost three reads of the spool, so the rows were made smaller instead.

**Three copies of the small shuffles** made a job of three hosts wait after one loss, once these were durable. They have as many as the events, and at least two.

The effect of these changes on 64 machines belongs to [the night's measurements](the-night-on-64-machines.md).

## What each change gained
On 4 cores of a machine at a load average of 70 to 210. The figures of single functions are from one profile each, in ns a row.

| Change | Before | After |
|---|---|---|
| The summary skips the trades between the first and the last of an ordered run | 37 | 13 |
| Unpacking by column, first with `vector::assign`, which stalled on store forwarding | 39 | 87 |
| The same with a doubling `memcpy`; it now also serves the hashing of keys | 87 | about 30 |
| A table for folding keys | 41 | 35 |
| Decimal scales, a stride for lines, and dictionaries for words of keys: bytes written to disk a row, with the hashes and the events | 54 | 34 |
| The whole conversion's CPU time with that change, one run each | 546 | 541 |
| One use of a row for the join and the spellings, and records buffered by partition. A file given twice, three runs, with the changes above | 5,770 to 6,040 | 2,760 to 3,180 |
| All changes together, plain files to shards, three runs | 660 to 680 | 490 to 530 |

**The target of 300 ns a row for plain files is missed**, and the scaling to 8 cores was not measured. In profiles, the parser takes about 130 ns, the encoding of the runs 80,
hashing and matching keys 70, packing and unpacking the spool 70, and the kernel's copies 50.

With 3,000 files, each rank spends about 44 ms on the results of the stages, a third of it in the library. At 64 ranks on 2 cores that is over a second.
Only ranks that run tasks need the layout, but any rank can become one of them after a recovery.

Later entries replace parts of this one: [ranges of keys](key-ranges.md), and [the conversion's CPU time, pages and stages](conversion-cpu-time.md).

## The stages of release 0.4.0

| Stage | Work |
|---|---|
| `survey` | Reads the header of each file |
| `scan` | Only for plain or Parquet files beyond 8 to 100 MB, depending on the input's size: counts the quotes and lines of each byte range |
| `parse` | Parses each range or whole file into **blocks** of rows on the host's disk, notes the ranges of their keys, and sends the amendments |
| `hash rows` | Only if those ranges leave repetitions open, or for rows without keys: sends eight bytes for each such row to the host that owns its hash |
| `match` | Finds the hashes that repeat, the blocks whose keys an amendment may name, and the first row of each book |
| `fetch`, `join` | Only after `hash rows`, or with reversals or corrections that have keys of their own: send those rows and the amendments, compare their keys exactly, and return the edits. Otherwise each block's task compares them with its own rows |
| `summarize`, `check order` | Summarise each book in each block, and combine the summaries in order. On several hosts, the latter also compares the copies that were not parsed, whose hashing begins after `parse` |
| `pack` | Sends the final events to the hosts of their shards |

Some inputs need further stages: `follow corrections`, `fetch corrections` and `amend` for corrections with keys of their own; `send files` and
`compare files` for rows without keys; `sample times`, `send events` and `merge` for `--merge-by time`. A compressed file is parsed by one host, and so
are two consecutive files without keys compared, so deliver a large night in many files.

Blocks and shuffles take about 15 bytes a row with keys such as `XNYS-00000123456`, and about 60 with UUIDs.

Blocks and compressed files of 2 MiB or more bypass the page cache, unless they are already in it. Blocks with more than 32 bytes a row
use it, and so does a process whose disks deliver less than 150 MB/s for each core.

| `rankscan convert` of `generate_trades` files | CPU time a row, ns | Peak memory, MiB |
|---|---|---|
| 16 million rows in 16 plain files, to shards | 186 to 190 | 63 |
| The same to a binary trade file | 310 to 320 | 127 |
| 16 million rows in 16 zstd files, to shards | 250 to 290 | 78 |
| The same with `--merge-by time` | 510 to 540 | 418 |
| 8 million rows, zstd, with counters that are out of order | 300 to 350 | 83 |
| The same with UUIDs as keys | 560 to 640 | 147 |
| The same with counters, and 62,000 books | 780 to 830 | 527 |
| A zstd file of a million rows twice, with `--duplicates skip` | 2,320 to 2,490 | 354 |

These are three runs each, with `--ranks 4096` for shards, on 4 cores of an idle virtual AMD EPYC with AVX2.
