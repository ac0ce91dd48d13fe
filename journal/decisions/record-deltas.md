# Records as differences within one extent

## The problem
A record took 64 bytes, so the night wrote 194 GB, and two copies would double that. A probe reached 16 to 17 bytes, but with blocks of 16,384 records that span
many steps. Storage copies and recomputes extents of one rank and one step, which have about 37 records.

## Options
Generated records after 300 million events, one core of a loaded virtual Xeon, `-O3`, best of ten runs (of two for zstd).

| Option | Bytes with 8, 64 and 4,096 books | Encoding, ns | Decoding, ns |
|---|---|---|---|
| zstd -1 of an extent of 37 | 29.0, 31.1, 32.7 | 620 to 730 | |
| zstd -1 of an extent of 4,096 | 26.3, 27.3, 29.0 | 240 to 370 | |
| **Differences within an extent of 37** | 15.7, 17.3, 18.8 | 62 to 82 | 29 to 33 |
| The same within 4,096 | 14.2, 14.5, 16.2 | 54 to 64 | 25 to 29 |

I expected short extents to miss the limit of 20 bytes, because most records are then a book's first. An exponent for each value, instead of one for each column, makes a whole
state cost only about 4 bytes more than a difference. It is also why the encoder is slow: it searches each value's decimal zeros, beginning in 128 bits. Trying the
column's previous exponent first is the obvious next step, and changes no reader.

Two options were not built. Differences from the state that the rank has inherited are smaller, but a host could not read its own records without all others. Storing
the events and the starting states, and running the kernel to decode, would take about 12 bytes, but ties stored output to the rules of one release.

## Finding an offset
A fixed size let `records --offset` skip bytes without reading them. An extent now has its first offset, and a record takes at least 4 bytes. So the reader skips extents of
4 bytes for each record that remains, reads the next offset, and repeats. Record 19,000,000 takes 0.03 to 0.07 s, against 0.03 to 0.04. Extents of release 0.3 have no offset, and are read in
order, which is slower than that release was.

## Whole commands
20 million events from shards, 64 ranks on 3 shared cores, one copy, three alternating runs. `records` and `records --binary` give equal bytes.

| | Release 0.3 | Now |
|---|---|---|
| Output | 1,307 MB | 324 MB |
| Replay, wall | 1.63 to 2.07 s | 1.35 to 1.68 s |
| Replay, CPU | 2.4 to 2.8 s | 3.0 to 3.7 s |
| `records --check`, wall | 0.67 to 1.02 s | 1.14 to 1.51 s |

The replay's figures include the new storage layer.

Records are now stored with their events; see [event runs](event-runs.md).
