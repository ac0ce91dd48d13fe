# The conversion's CPU time, pages and stages

## The problem
From the files to the events, the night took about 60 s on 64 machines, against a budget of 28 s. It had twelve stages, read the spool four times and each file twice, and all of that
passed through the page cache. Fresh pages cost 4.7 s of a host's 37 s of CPU time in the parse. [The keys](key-ranges.md) have their own entry.

## Pages
The spool and compressed files now use direct I/O in windows of 2 MiB, and a compressed file is hashed as it is parsed. `malloc` keeps freed buffers. In the next cluster's profiles of
the parse, fresh pages were below 0.1 s.

| Option | Why not |
|---|---|
| The spool in memory | 700 MB of fresh pages for each host, and memory that grows with the input |
| Direct I/O always | A slow disk under many cores would take longer than the page cache, where the spool is deleted before it is written. The process times its transfers instead |
| Giving up direct I/O when three quarters of the transfers are slow | Hosts lose up to 70% of their time to other tenants, which makes a fast disk seem slow. It now takes 32 in a row |
| A probe of the page cache with `RWF_NOWAIT` alone | A miss loads the page, so the next pass would find the file cached. `mincore` comes first |

## Stages
The night has six: `survey`, `parse`, `match`, `summarize`, `check order` and `pack`. It reads the spool twice. The aim was five, and one read.

| Stage | Where its work went |
|---|---|
| `compare copies` | A background thread hashes the copies, and `check order` has the tasks that exchange their signatures |
| `checkpoint` | The summaries are durable. A resumed job repeats `check order` |
| `fetch`, `join` | Into the tasks of the blocks, if the keys allow it |
| `check` | Each host's leader makes it without a stage, unless it fails or needs the events |

`summarize` stays. The parse cannot make the summaries, because the fingerprint has the books' final numbers, and removing an event from a polynomial needs the hash of its prefix. `pack`
cannot, because it needs the event count of each earlier block, and the set's metadata before its first task. The stage took 2.4 s on the cluster.

## CPU time
Figures are ns a row in one profile of 10 million rows each, on a machine at a load of 40 to 70. The unchanged zstd function took 114 to 159 ns in those profiles, which shows the noise.

| Change | Before | After |
|---|---|---|
| Keys split once: the spool's key words, unpacking them, both hashes, and the encoder's patterns | 140 | 35 |
| That split with AVX2 | 15 to 19 | 6 |
| The run encoder reads columns, with their decimal exponents from the spool, and packs several values with one store | 45 | 26 |
| Spool widths of 1, 2, 4 or 8 bytes, whose loops are vectorised | 21 | below 10 |
| Four numbers at a time with AVX2 | 25 | 11 |
| Separators with AVX2 and BMI1, on a processor without AVX-512 | 34 on the cluster | 16 here |
| Lookups of codes and names of up to 8 bytes | 25 | 17 |

All changes together, and those of the stages' runtime, on 4 cores of an idle AMD EPYC without AVX-512. These are three alternating runs of `rankscan convert`, with equal fingerprints.

| Input | Before, ns a row | After | Before, s | After |
|---|---|---|---|---|
| Plain files | 348 to 383 | 186 to 190 | 1.5 to 1.6 | 0.8 |
| zstd | 417 to 561 | 248 to 292 | 1.8 to 2.5 | 1.1 to 1.3 |
| Counters out of order | 444 to 503 | 299 to 354 | 1.0 to 1.2 | 0.7 to 0.9 |
| UUIDs | 580 to 594 | 564 to 635 | 1.3 | 1.8 to 2.2 |
| 62,000 books | 914 to 971 | 778 to 828 | 2.2 to 2.4 | 2.4 to 2.5 |
| A file twice | 1,955 to 2,320 | 2,315 to 2,485 | 1.1 to 1.3 | 1.4 |

**Three cases became slower.** UUIDs take 50 bytes a row in the spool, whose direct reads waited for the disk. Two tasks for each core gained nothing, since
the disk was the limit. Such blocks now use the page cache: 4 million rows then took 0.9 to 1.2 s instead of 2.0 to 2.2 s, and 0.9 to 1.1 s before all changes, in four runs under load.
The peak memory rose from 300 to 525 MiB with many books, and from 220 to 350 MiB for the repeated file.
The whole night on two emulated hosts took 0.24 and 0.26 of DuckDB's CPU time on the loaded machine, so the target of 0.2 was still missed then.

A run takes 0.6 bytes a row less, because patterns that differ in few bytes are stored as variants of the first. That costs 4 ns, and saves about 9 on the network.

## Wrong guesses
- **zstd's copies.** A sixth of its time is `memmove`, for matches that cross the end of its ring buffer. With rings of 2.5 to 16 MiB the medians of 15 runs were 139 to 161 ns, against 149, and 132 at best with huge
  pages. That needs an unstable API. Release 1.5.7 took 155. zstd is now about 40% of the conversion.
- **A table of the bit indices of each byte** for the separators took 30 ns, because its eight vector stores cross cache lines. Nine unconditional `tzcnt` take 16.
- **Two tasks for each core** hide the reads of `summarize`, but doubled the peak memory with 62,000 books. They are used only with few books.

## On 64 machines
Two nights with all changes but the page cache for long rows, and with the new runtime of the stages:

| Stage | Budget, s | First night | Second night |
|---|---|---|---|
| `survey` | 1 | 0.5 | 0.5 |
| `parse` | 13 | 10.4 | 10.7 |
| `match`, `summarize` and `check order` | 4 | 3.6 | 2.2, without a separate figure for the last |
| `pack` | 8 | 15.3 | 10.7 |
| Together | 28 | 29.8 | 24.1 |

**`pack` misses its budget.** A host sends 795 MB, and its own tasks are less than a quarter of the stage's time. zstd is about two thirds of the parse's user time.
