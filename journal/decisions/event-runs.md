# Event runs, and records that follow from them

## The problem
A night sends each event three times: to two copies of the input, and inside the second copy of the output, from which the export takes keys and times. The network is
the limit. The unit is one step of one partition, 37 rows, which is too short for zstd. The [event blocks](event-blocks.md) took 6.9 bytes, their annotations 7.9 before
zstd, and a [record](record-deltas.md) 17.3 without its event: about 32 bytes for all that an export needs.

## The encoding
All figures are for `generate_trades` with 64 books and runs of 37, on one core of a virtual Xeon with a load of 40 to 100 on 32 cores; the best of 40 runs.

| Item | Bytes | Encoding, ns | Decoding, ns |
|---|---|---|---|
| Events, with one bit width and one decimal exponent for each column | 4.70 | 12 | 4.4 |
| With source row, time, and the key with its scope | 8.75 | 53 | 28 |
| With the venue as a kept column too | 9.63 | 74 | 34 |
| An extent: the run of 8.75 and the records, with fees | 18.30 | 36 | 20 |

The aims were 11.5 bytes and 40 ns. The encoder misses the second; most of its time is the split of each key into a pattern and a number.

Fixed widths had been rejected for event blocks, because one split ratio removes the common zeros of a column. Giving trades their own columns solves that. One far
cancellation still widens the keys of its run, which happens in one run of a hundred; patched exceptions were not built.

A key is a prefix, a number and a suffix. Venues share a counter or each have their own, so the encoder tries both orders of differences when the first takes more than a byte
a row. I first took the last number of a text. With a date as the key's scope, every key was then its own pattern, so there is a second attempt on the first part.

| Change | Gain by itself, ns |
|---|---|
| Unpacking with AVX-512, and no grouping in a run of plain trades | Decoding events: 17 to 4.6; an extent: 41 to 21 |
| Packing compiled for AVX-512, and the same shortcut | Encoding events: 28 to 12; an extent: 71 to 37 |
| Texts copied in blocks of 16 bytes, together with that unpacking | Decoding annotations: 73 to 29 |

The load differed between those runs, and the pairs in one row were not measured apart.

## Records
With the events at hand, a record needs only its book's state. The extent stores each book's first state, and for other records the difference from a prediction, which is
zero unless a surcharge applies. The prediction is the format's own function, so a later change of the replay's rules only costs bytes. Tests fix its bytes.

The first states take 9.5 of the 18.3 bytes, since more than half of 37 records are their book's first. Chaining the partitions of a host would remove most of that, but an extent could then
not be copied, recomputed or read alone. That was not built then; [groups of partitions](groups-and-computed-copies.md) later replaced this encoding.

At first generated events were stored too, to have one path, and only trades were predicted. That took 9.8 bytes with 8 books, against 15.7 before. But on 64 machines each byte of an extent cost about 10 ns, and
two copies of a generated night saturated the slowest hosts. Now the decoder regenerates those events, and all kinds are predicted. With 40 million events of 64 books, in three alternating runs, the two changes together
took the output from 13.8 to 7.7 bytes a record, and the replay's CPU time from 7.5 to 9.1 s down to 4.8 to 5.7 s. In return, stored output depends on the generator's version.

The least record size is gone, on which `--offset` relied to skip bytes. It now makes a binary search over the steps.

Trade files keep their event blocks, in which a rank decodes only its own events. Their annotations are runs.

## The cost of a stored event

| Stored item, 37 at a time | Bytes | Encoding, ns | Decoding, ns |
|---|---|---|---|
| A row of `generate_trades`, 64 books: the event | 4.7 | 12 | 4 |
| The same with its source row, time and key | 8.2 | 53 | 28 |

Times are the best of 40 runs on one core of a virtual Intel Xeon with AVX-512, while other jobs were running. A conversion has its rows
as columns, and encodes one in about 30 ns.

A record of `generate_trades` takes 10.4 bytes with 64 books and 37 records in an extent,
of which 8.8 are its event and annotations.
