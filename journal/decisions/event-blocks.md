# Events in checksummed blocks

## The problem
An event took 24 bytes with a checksum of its own, so three billion took 72 GB, and 216 GB with three copies. The format had 16-bit books and no
room for a fee, a key or a time. Beside the events it stored the CSV reader's inference state, so shards depended on that reader.

The constraint is the read: at 4,096 ranks and 20,000 steps a rank needs 37 consecutive events at a time.

## Options
One core of a loaded virtual Xeon, `-O3`, segments of 4,096 events, best of ten runs. "Crypto" has quantities with all 8 decimals, prices near
60,000 and 500 books.

| Option | Bytes: 8 books, 4,096 books, crypto | Encoding, ns | Decoding, ns | 37 events |
|---|---|---|---|---|
| Fixed size, as before | 24 | | | One read of 888 bytes |
| zstd -1 of the fixed form | 10.5, 11.5, 12.0 | 130 to 140 | 37 to 46 | The whole segment |
| **Tags and mantissas, no state** | 6.85, 7.85, 11.8 | 20 to 22 | 8 to 11 | The table and one or two blocks |
| The same, then zstd -1 | 4.9, 5.7, 9.4 | 33 to 56 more | not measured | The whole segment |
| The earlier wire codec, with price differences for each book | 7 to 8 ([earlier](wire-codec.md)) | | | Needs a table of all books for each block |

The wire codec's differences need long runs, and a table that 32-bit books rule out. Without them a generated event is no larger, so the stored
codec replaces it on the network too. zstd on top saves 2 bytes, at more than twice the CPU time and without access to a block. Fixed bit widths for each block were
not built: one financing rate or split ratio removes the common decimal zeros of a whole column.

## Checksums
A shard used a random seed, and a trade file a table of keys, so that events of an overwritten file were invalid. Both are now one tree: the header's content hash seeds the
index entries, an entry has the hash of its segment's table, and the table has those of the blocks. It costs 0.08 bytes an event.

The fingerprint is unchanged, because stored runs have it in their identity. It chains groups of 16,384 events, so only the canonical form of a group is computed in
parallel. A conversion on many hosts will need a fingerprint that can be summed; the header does not care how it was computed.

## Annotations
| Layout | Result |
|---|---|
| A second file for each shard | Twice the descriptors, and two files to copy together |
| Spooled, and appended at the end | Every byte is written twice |
| **Long runs in the same file** | One pass. A replay requests only the runs of events |

Source row, microsecond time and an ascending key take 7.9 bytes as differences, and 1.65 after zstd (39 ns to encode, 47 to decode). With 16 random
hexadecimal digits as the key they take 22.7 and 10.8 (62 ns each way).

## A wrong guess
The first reader of a trade file decoded whole blocks and kept them, on the guess that decoding is cheap beside a system call. With 37 events a step it took 4.1
to 5.3 s of CPU where release 0.3 took 2.1 to 2.2. Skipping to the first needed event by the tags alone brought that to 1.5 times. The kept block also made reads so rare
that a test of transient read errors timed out.

## Whole commands
20 million generated events, 64 ranks on 3 shared cores, files in the page cache, three alternating runs; seconds of CPU.

| Command | Release 0.3 | Now |
|---|---|---|
| `convert --generate` | 0.42 to 0.56, 480 MB | 1.13 to 1.22, 137 MB |
| `convert --ranks 64` of that file | 0.61 to 0.71 | 1.27 to 1.50 |
| Replay of the shards, 37 events a step | 1.44 to 1.56 | 1.48 to 1.62 |
| Replay of the file, default steps | 1.09 to 1.25 | 1.00 to 1.29 |
| Replay of the file, 37 events a step | 1.61 to 1.85 | 2.50 to 2.61 |

So a conversion costs twice the CPU time, and short steps from one cached file are slower. Cold disks and networks, where the bytes matter, were not measured.

## Earlier versions
Their readers take 800 lines in `migration/`. They keep the comparison of stated amounts with the opening position, by parsing the start of the row table and skipping the rest
by its sizes. A time or a currency is kept only where it has one reading.
