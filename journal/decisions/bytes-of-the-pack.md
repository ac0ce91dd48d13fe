# The bytes and the waits of the pack

## The problem
With random 64-bit keys and a kept column, the night on 64 machines took 3.3 times as long as with ascending keys, and each host sent 2,435 MB in `pack`. The plain
night's `pack` sent 780 MB, took 8 to 12 s, and idled for a quarter of that. `generate_trades --keys random --kept-column` now writes such a feed. It is not that night's
feed, whose rows were 4 bytes shorter.

One question needed machines: what limits `pack` there, and does it leave anything behind that slows the steps? That cluster had 16 hosts of 2 cores and 384 million rows, which is half
the full load of a host. Its nights ran without `--verify`, and two hosts ran under `perf`.

## The limit
A host sends two copies of 47 million rows, of which a 64th stay. On 64 machines the cores were saturated while they sent, at about 140 MB/s. The tunnel, the time that the hypervisor took for it
and the kernel's copies came to about 11 ns a byte, so **a byte of a row costs `pack` about 0.5 s**.

| Bytes of a row, in runs of 37 | Entropy of the generator | Before | Now |
|---|---|---|---|
| Book, quantity, price, time and venue | 4.5 | 6.1 | 6.1 |
| The headers of a run, with the patterns of ascending keys | 0 | 2.1 | 2.1 |
| **The plain row** | **4.5** | **8.2** | **8.2** |
| **With a random key and an order id**, which have 8 and 2 bytes of entropy | **14.5** | **30.7** | **18.5** |
| With a UUID and an order id | 21.7 | 50.7 | 26.3 |

The totals are measured, and the first two rows are counted from the format. The rest of the 2.4 GB was text: a key without a pattern was front-coded, which saves nothing on random digits. So 16 digits and
the venue took 21 bytes, in both copies of the events and in both copies of the records.

## Random keys
| Option | Result |
|---|---|
| Patterns with a hexadecimal number | Not built. It covers no UUID, and the hashes of a key are affine only in a decimal number |
| zstd for each message | Gives 1.16 to 1.22 on the plain night's cells, for 2 to 9 ns a byte and 1.3 to decompress. It would save less than 2 |
| **An alphabet of 4 to 6 bits, without the bytes that all keys of a run share; the scope as a column of its own** (chosen) | 12.2 bytes less. Encoding takes about 40 ns a row, and decoding 10 to 15 |

Each run had also tried twice to split its keys into patterns, which took 37 ns a row. Texts of one pattern are equal without their digits, so 20 rows now prove in 11 ns that no split exists.

The runs are in the events, in trade files and in the records, so all three have a new version. My first plan was a new `record_encoding`. But release 0.4.0 takes any other value for a run without
events, and would have exported it without keys. With a key of its own, `run_version`, that release checks such records correctly and refuses to export them.

| 16 hosts, seconds | Whole command | `parse` | `hash rows` | `pack` | MB sent in `pack` | `steps` | `export` |
|---|---|---|---|---|---|---|---|
| Plain, before; the first is the machines' first night | 17.7, 15.2 | 3.3, 3.2 | | 4.4, 3.3 | 377 | 3.8, 3.1 | 3.3, 2.9 |
| Plain, with the overlapped read-back | 16.7, 15.9 | 3.5, 3.3 | | 3.7, 3.5 | 376 | 3.4, 3.3 | 3.0, 2.8 |
| Random, before | 31.7 | 4.2 | 2.5 | 11.7 | 1,389 | 5.4 | 4.3 |
| Random, with both changes | 26.7, 25.6 | 4.5, 4.3 | 2.2, 2.4 | 8.2, 7.4 | 841 | 4.4, 4.2 | 3.9, 3.9 |

**The ratio fell from about 2.0 to 1.6, and misses the target of 1.5.** No host was evicted in these runs. Of the remaining 10 s, `pack` has 4.2 and `hash rows` 2.3, and both are bound by bytes.
At the entropy of 14.5 bytes, `pack` would gain 1.7 s, so the target needs all of that.

| Tried for the rest | Result |
|---|---|
| Direct I/O for the spool, whose rows of 36 bytes take 83 ns of fresh pages | 2.1 core-seconds less, but 27.1 s: four stages wait for the disk |
| Dropping a block from the page cache after its `pack` task, so that the cells reuse its pages | 25.7 and 24.7 s. But the hint writes a dirty spool to the disk, which a small night otherwise never does, and only `cachestat` of Linux 6.5 could tell. Not kept |
| The packed keys in the spool too | Not built: one encoding and four decodings would cost about what the pages do |
| Hash entries of 7 bytes, with the differences of the row indices | Not built: about 0.3 s of the full night |
| A table for each position in the hash of a text | 9 ns instead of 13 to 15, twice for a row. Not kept |

## The plain night
Its cells are unchanged. Without state from other runs, which would make an extent unreadable alone, about 12 of a run's 301 bytes could go, or 0.2 s.

On 64 machines, the hosts sent for 5.6 to 7.4 s and then idled for 3 s. That was the last transfers, the read-back for 0.4 s, seven gathers of 50 to 150 ms, and over a second in which each rank decoded the
set's description.

| Change | Gain by itself, counted and not timed on 64 machines |
|---|---|
| A host reads its cells back as soon as the last task has ended, while its last 64 MB travel. After the inspection it reads only the rest, from the last huge page that an append may have rewritten | Most of those 0.4 s |
| The read-back's result is part of the inspection's report | One gather for each durable set |
| The first inspection of a new set shares the gather of the probe, and is repeated if the directory is shared | One gather for each new set; a night has four |

On 16 hosts the first two were below the noise: the tail after 90% of the hosts is only 0.3 s there.

**On one machine the read-back stays.** 200 million rows are 1.65 GB, and `dd` reads this disk directly at 2.7 GB/s at best, so the limit is 0.6 s of the 0.7 to 0.8 s that it costs. Four readers were no faster. Reading
during the tasks would hide it, but would miss cells that are damaged later in the stage, which a test requires it to find.

| Tried on 16 hosts, one run each | `pack`, against 3.3 to 3.7 s | `steps`, against 3.1 to 3.4 s |
|---|---|---|
| Direct writes of the cells | 3.6 | 4.2, since they read the cells into the page cache instead |
| Messages of 1 to 2 MiB | 3.2 | 3.2 |
| Three sending threads and half the buffer | 4.2 | 3.2 |
| No removal of the spool during the steps | 3.8 | 3.3 |

## Wrong guesses
- **The pack slows the steps.** I suspected the thread that deletes the spool, and dirty pages. Neither counts. Only the first night of a new machine was slower, with 20% of the cores in the kernel in `pack`
  instead of 9%, and 26% in the steps instead of 16 to 20%. Its pages have never been touched, which probably also explains the one resume with fast steps.
- **The idle time is a lack of messages in flight.** The cores are saturated until the tasks end.
- **The checksums are slow.** They already use AVX2, and take under 3% of the stage.
