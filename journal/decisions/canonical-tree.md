# When the canonical tree is the default

The last section has the current decision. The sections before it record the first one, which it replaced.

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

## Measured above 1 KiB
Time of `canonical` over that of `layout`, for an exclusive scan with total of Q32.32 maps. One machine: blocking calls,
medians of three alternating runs, with other work on 8 further cores. Real machines: deferred calls, two alternating runs.

| Layout | 2 KiB | 6 to 8 KiB | 64 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|---|
| 24 ranks, a core each | 1.59 | 1.37 | 1.22 | 1.13 | 1.29 |
| 96 ranks on 24 cores | 0.81 | 0.91 | 2.11 | 1.98 | |
| 16 ranks on 16 virtual nodes | 0.97 | 1.09 | 1.05 | 1.93 | 2.48 |
| 23 ranks on 4 virtual nodes | 1.21 | 1.69 | 2.54 | | |
| 2,048 ranks on 32 machines | | 1.11, 1.04 | | | |
| 1,500 ranks on 32 machines | 1.32, 1.03 | 1.22, 1.19 | | | |
| 32 ranks on 32 machines | | | | 0.79, 0.72 | |

Every size has a layout where it costs over 25%, and option 3 above rules out a default that depends on the layout. A new
threshold would also change the bits that released programs get. So it stays an option above 1 KiB.

The last row is a cost of `layout`: its fixed costs describe a fast network, so it does not adapt its segments to this one,
and took 113 ms where an exact all-reduce of 1 MiB takes 61 to 75.

## Bits and upgrades
A `layout` plan's pattern, lane shape and segment size determine its bits, so each improvement of the cost model could
change a user's results. Such plans are therefore chosen without the terms that were added after the first release
(`PlanningContext::is_pinned`). `released_bits_test.cpp` compares the parenthesisations of 350 calls with a digest that the
first release's sources produced. The price is that long inexact vectors do not get the later gains.

## The default at every length
Option 4 was wrong. Ten maps of 104 bytes exceed 1 KiB, so a replay that resumed on other machines changed its cash. The tree
is now the default at every length, and `is_pinned` is deleted. The tree itself is unchanged. One that halves p evenly would
align with 64 hosts at any p, but would change the bits of released short vectors.

| Change | Effect by itself |
|---|---|
| A lane computes its own nodes before it waits, and runs in place | 3,000 ranks on one machine, 64 maps: 33.0 to 6.6 ms. The nodes had been computed on first use, which was after the wait for the previous lane, so the lanes ran one after another |
| The sliced tree, which sends down only the prefixes that a range cannot derive | 3,000 ranks on 64 hosts: 90 to 14 vectors through the busiest host. 16 virtual nodes, 1 MiB: 20.2 to 11.1 ms |
| A lane publishes its own nodes before the one that crosses into its predecessor | Removes the remaining chain of 32 wake-ups: 7.2 to 4.2 ms in the case of the first row |
| An AVX-512 kernel for Q32.32 maps | 4.8 times as fast in `operator_benchmark`, on a loaded machine. The tree needs up to twice the applications of a left fold, so it gains more than `layout` |

The first two rows compare the release with a commit that has both, each in a layout that the other change does not affect.

Time of `canonical` over that of `layout` on an idle machine of 32 cores: medians of three runs' median calls. The new kernel
changed no time there, so that machine probably lacked AVX-512.

| Layout | 8 maps | 64 maps | 64 KiB | 1 MiB |
|---|---|---|---|---|
| 3,000 ranks | 1.03 | 1.06 | | |
| 3,000 ranks on 64 virtual nodes | 1.00 | 1.05 | | |
| 16 ranks on 16 virtual nodes | 0.80 | 1.05 | 1.01 | 1.00 |
| 96 ranks on 24 cores | 1.06 | 1.16 | 1.26 | 1.15 |
| 24 ranks, a core each | 1.27 | 1.29 | 1.21 | 1.34 |
| 23 ranks on 4 virtual nodes | 1.25 | 1.29 | 1.71 | 2.43 |

The targets were 1.15 and 1.5, and the last rows miss them. With a core for each rank the operator dominates, and the tree of 24
ranks has 42 applications where a fold has 23. On the 4 unaligned nodes, the network lane also sends 5.25 vectors instead of
about 2. With AVX-512, on a loaded machine, that last case took 1.1 to 1.3 times as long; forced segment sizes and `linear` were
no faster.

The same ratio on 64 machines with 3,000 ranks, after the first two changes. Both took four turns
within one launch.

| Placement | 8 maps | 64 maps | 104 KiB | 1 MiB |
|---|---|---|---|---|
| Even blocks of 46 or 47 ranks (the default) | 1.02 | 1.03 | 1.55 (medians: 1.48) | 1.24 |
| Blocks that are multiples of 16 ranks | 0.94 | 0.93 | 1.13 | 0.85 |

These ratios flatter the tree, because `layout` plans with fixed costs. An exact scan of 64 elements took 10 to 13 ms in the
next launches, against 17.5 ms here. What remains is bytes: a host of 47 ranks has about 5.5 nodes, and needs about 3 prefixes.
Aligned blocks avoid most of that, and the fullest host then has 48 ranks instead of 47. The default placement was left alone,
since input shards follow it; `--local-ranks` can align the blocks. Passing edge nodes to the neighbouring host first would
save about 40% of the bytes for one more round. That is an estimate, and it was not built.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Batches and partitions
Batches always use the canonical tree, so that no bit depends on the batch size. A batch of an exact operator that can
throw also gets one parenthesisation of its total, so it uses `circulant` only in the canonical form. The step loop's lockstep
batches are exempt from that.

In a step loop, the tree is that of the partitions. Unless each rank has one, a rank's input is the list of its range's maximal nodes. Joining such lists is exactly
associative, so the loop scans them with the plans of an exact operator.

The canonical tree costs nothing extra if each host has the same power of two of ranks. At 3,000 ranks on 64 hosts, a
long vector sends about 4 times the bytes of `layout`. Giving each host a multiple of 16 ranks with `--local-ranks`
avoids most of that. Choose `layout` for long vectors whose bits need not be reproduced on other hosts. So that timing
cannot change its bits, `layout` plans for a fast network instead of the measured one. On a slow network, raise
`--segment-bytes`.
