# The memory of 65,536 books

## The problem
On 64 machines of 8 GiB, 65,536 books on 4,096 ranks were refused after the conversion, with up to 7.3 GB of each host in use (M3). A model
reviewer listed what each rank held. The goal was that what grows with the books exists once for each host.

All figures are private memory and page tables, sampled from `/proc` three times a second, for `whole_night.py --accounts 256 --symbols 256
--default-steps` on emulated hosts of 2 cores. The machine was shared, so the times are only indications.

## What a rank held, and what became of it

| In each rank | MiB | Now |
|---|---|---|
| The commit record, in the result log and in the data set | 2 × 14 | 2 × about 5, because a long description is stored compressed |
| The names, three times; `BookMetadata`; a recompressed copy of the histories | 13 | Decoded by the ranks that need them. The names are in the host's `BookTable` |
| The parsed opening file | Transient | One rank of a host parses it |
| The manifest's metadata, as labels, a JSON tree and text | 13 | `OutputOptions::make_metadata`, which only a directory's leader calls |
| The initial carry, twice | 16 | Mapped from the host's cache; `StepLoop::run_from` does not copy it |
| The final carry, in the result, the history and `make_snapshot` | 24 | 8, and 3 for the states |
| The samples of `--verify`, if it needs them | 3 × 24, and 23 shared | In the host's cache, and reduced one at a time |

| Follower | Before | After |
|---|---|---|
| After the conversion | 80 | 12 |
| In the steps, with 64 ranks a host | 89, with 16 ranks a host | 14 |
| In the export, after a takeover to 96 ranks a host | Not run | 31 |
| `OnlyAHostsLeaderHoldsTheTablesOfAllBooks`, whose books have no times or keys | 120 | 14 |

**What remains in every rank** is the compressed record and one final carry. Both follow from the public API: `DataSet::get_metadata` returns
a string, `on_finish` gets the carry on every rank, and any rank's result log must be able to restart another. A lane's leader also has the buffers of its
scans, 40 to 70 MiB, and the first two ranks of a lane keep snapshots.

## Options

| Option | Result |
|---|---|
| **A memory file of the launcher, with entries by key** | Chosen for what a rank can compute alone. The first rank computes it, and the others map it. It needs no collective call, so restarts and takeovers need no further case. If the file is unusable, a rank computes its own |
| `run_on_leaders` for the table | Each follower would still get a copy, and the result log another |
| The tables in cells of the data set | It would remove the last 10 MiB, but the steps require the set's shape, and reading a cell can wait for another host. Not built |
| Sharing the record's bytes through the agent | It changes the type that every stage returns. Not built |
| Each leader compresses the description itself | Two versions of zstd could give different bytes, and the hosts compare them. One task of the stage `describe` does it, in 0.1 s |

## The check
`estimate_memory` has bytes for each book: 704 for a rank, 2,560 for a lane, 8,192 for a host's leader and 1,024 for a core's tasks, and a quarter more.

| One host, with output, export and an opening file | Peak, MiB | Estimate | Release 0.4.0's estimate |
|---|---|---|---|
| 2 ranks, 2 cores | 694 | 1,310 | 240 |
| 8 ranks, 8 cores | 1,960 | 3,320 | 960 |
| 32 ranks, 8 cores, 40 steps | 2,985 | 4,640 | 3,840 |
| 64 ranks, 2 cores | 2,819 | 4,720 | 7,680 |
| 96 ranks after a takeover, 2 cores, without `--verify` | 4,418 | 6,880 | Unchecked |
| One of 64 machines, 64 ranks | About 3,700 to 4,300 | 4,720 | 7,680 |
| Likewise, 80 ranks after a takeover | About 4,900 to 5,200 | 6,000 | Unchecked |

The launcher checks the books that it knows, those of the opening file included. The leaders check those of the trade files at the end of `match`.
The check counts one takeover. Further ones are bounded by the [host's capacity](../bugs/membership/capacity-of-a-host.md).

## The shuffles
`parse` sends a name, and `summarize` a history, for each block and book: about 200 million of each in the full night. For 1.5 million:

| Bytes for each block and book | Name | History |
|---|---|---|
| Release 0.4.0 | 38 | 188 |
| **Compressed frames**, which the joins introduced | 10 | 43 |
| Histories packed by columns, without frames | | 54 |
| Both (the commit "Pack the summaries of a block's books by columns") | | 36 |

The columns would save a host of the full night 44 MB, or 0.4 s, and made `check order` take 0.91 s instead of 0.75 s on this input (one run each).
That alone is 0.3 s of the full night, and the packing costs more. They were removed.
The names also had only 11 partitions in the full night, so 11 tasks read all of them. A block with more than 1,024 books now uses all 89.

The count of records is unchanged. A book's hashes matter only in its first and last block, but which those are is known only after all are summarised.
Omitting the middle blocks works only if every book occurs near both ends and the input has no dividend, which is true of the benchmark and not of a real night.

## Wrong guesses
- That packing by columns would beat a general compressor. The sign of a 128-bit position change makes 16 columns random.
- That the copies were all that a follower held. With one rank for each core, rank 1 leads a lane, and kept 24 MiB of the engine's staging buffer
  and 9 MiB that the allocator had not returned. The worker now trims its heap before and after the steps.
- That a mapping of the cache could share the writer's descriptor. It keeps that descriptor's `flock`.

## On 64 machines
Emulated hosts have 192 ranks in all. Does a host stay within the estimate with 4,096 ranks and 12 steps, also after a takeover, and what do `match` and `summarize` take?

Each night had 3 billion rows, 65,536 books, 4,096 ranks, an opening file, `--verify` and an export, on machines of 2 cores and 8 GiB. Each is one run. Every host
that was not killed exited with 0 and had the generator's books. Memory is the whole machine's, of which about 400 MiB were in use before.

| Night | Seconds | Peak memory, MiB |
|---|---|---|
| Release 0.4.0, on an earlier cluster | Refused after 71 | 6,000 to 7,300 |
| No fault | 86 | 4,088 to 4,643 |
| One launcher is killed in the steps | 92 | 4,229 to 4,582; 5,322 to 5,576 on the four hosts with 80 ranks |

The second night's stages took these seconds: start and survey 3.2, parse 11.2, match 1.3, summarize 10.3, check order 2.5, describe 0.5, pack 15.7, steps 25.8
with the takeover, verify 5.8, export 11.7 and closing 3.1. `match` and `summarize` had taken 28 s together. Neither the rest of `summarize` nor the steps were profiled.

The first estimate, 576 bytes for a rank, came from the emulated hosts, and left no headroom here.
