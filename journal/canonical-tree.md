# When the canonical tree is the default

## Problem
With a canonical tree, the bits of a rounding operator depend on p and the inputs alone. It should be the default where
it costs under 25%. A message then carries the aligned power-of-two blocks of its rank range, not one vector.

## Counts
`rankscan plan --nodes 64 --cores 2 --collective exclusive-scan-with-total --commit deferred`, with 1.5 ms a hop,
0.15 ms a message and 20 ns a byte. Bytes and applications are the verifier's; times are the model's, not measured.

| Ranks | Vector | Bytes of the busiest endpoint, plain / canonical | All applications | Estimated time |
|---|---|---|---|---|
| 4,096 | 1 KiB | 14,336 / 14,336 | 9,007 / 9,212 | +0% |
| 4,096 | 8 KiB | 73,728 / 73,728 | 8,719 / 8,892 | +0% |
| 3,000 | 1 KiB | 14,336 / 92,160 | 6,815 / 10,774 | +31% |
| 3,000 | 8 KiB | 73,728 / 737,280 | 6,527 / 10,774 | +122% |

Raw message patterns on 64 real machines took 21% longer with 6,144 bytes a message than with 768 (9.6 and 11.6 ms,
10.1 and 12.2 ms). That is about the growth in the third row, and suggests that the model overstates it.

Measured, 4 MiB exclusive scan on 16 endpoints over loopback, median call of three alternating runs, with 7 to 12 other
runnable threads on 32 cores: plain 11.6, 10.7 and 9.1 ms; canonical 19.8, 17.2 and 18.4 ms. That is +76%.

## Options
1. Always canonical. This was the first choice, on the guess that lost bandwidth matters only in rare layouts. It was
   wrong: any range that is not aligned pays, which includes every prefix of a linear pipeline at a power of two.
2. Never by default. Then a short floating-point sum changes its bits on other hosts, to save almost nothing.
3. Canonical where the layout makes it cheap. The default's bits would then depend on the layout, which is the thing to
   avoid.
4. **Canonical up to 1 KiB, and on request above.** The threshold depends on the call alone, so the guarantee for short
   vectors is unconditional. Chosen. Longer vectors are planned with fixed costs, so that a rerun on the same hosts has
   the same bits; only the pipeline window, which affects no bit, follows the real socket buffer.

## Between cores
The ordinary lane shapes would re-export a whole list of nodes at every step. The Fenwick shape computes each node once,
on the lane of its last rank, and the others read it in place after one signal.
