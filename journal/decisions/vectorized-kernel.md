# Vectorizing the replay's fold and hash

## The problem

Once steps are fused, the events themselves are the largest cost: 38 ns each on one rank, or 114 core-seconds a night.
Each event is decoded and priced twice, for the fold and for the records, and then hashed. A rank has about 37 events in a
step, and one event in eleven is not a trade.

## What can run in parallel

Decoding an event, its notional and its fee depend on nothing else, and neither does the hash of a finished record. Only
the addition to a book's state is sequential. So the kernel works on blocks of 64 events in four stages: generate or load,
price, add, hash. All but the third use AVX-512.

- No vector instruction gives the high word of a 64-bit product. The pricing takes it from the product as a double, less
  the exact low word, which is right below 2^110. Larger trades, and fees that round, take the scalar code one by one.
- xxHash vectorizes within one long input, and a record has 64 bytes. The digest is a stored format, so the kernel
  computes that one case of XXH3 for eight records at once, and a test compares it with the library.

## Measurements

`kernel_benchmark`, in ns for an event, as the least and the median of nine alternating runs on a loaded AMD EPYC (family
26). The figures include a copy of the maps and the partition's arithmetic.

| Variant | Fold, 8 books | Apply, 8 books | Fold, 64 books | Apply, 64 books |
|---|---|---|---|---|
| One scalar loop, as before | 10.3, 15.5 | 15.3, 23.1 | 12.1, 18.7 | 17.4, 27.4 |
| Three vector stages, and a table instead of branches for other events | 6.3, 9.7 | 9.6, 14.3 | 8.6, 13.7 | 11.9, 18.4 |
| The second row, with a 128-bit overflow check that has no branch | 6.2, 9.7 | 9.0, 13.9 | 8.4, 13.8 | 11.9, 18.7 |
| The third row, with a trade as one 512-bit addition | 6.3, 9.4 | 8.4, 12.1 | 8.6, 12.9 | 10.4, 16.1 |
| The third row, with runs of trades found from a bit mask | 6.9, 8.9 | 9.7, 14.3 | 9.0, 12.9 | 12.2, 18.3 |
| The staged kernel with AVX-512 turned off | 15.1, 19.1 | 19.5, 25.6 | 17.2, 22.1 | 20.7, 28.8 |

The second row was kept: 1.6 times faster. The three vector stages were not timed one by one; in its profile they take
10%, 12% and 13%, and the sequential stage 58%.

## What failed

- The 512-bit addition needs a quarter of the instructions of the scalar one, and was expected to halve the kernel's time.
  It gained 10% in this series and nothing in the next. The likely limit is latency: 37% of the events hit book 0, and each
  waits for a vector store to be forwarded. It also needs a transposition, and made the scalar fallback 40% slower than the
  old loop.
- The overflow check and the bit mask were within the noise, and were removed.

## The price

A processor without AVX-512 runs the stages as scalar loops, which by the medians is 5 to 16% slower than the old single
loop. `--verify` keeps its own scalar loop, because it is the check of this kernel.
