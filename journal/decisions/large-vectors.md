# Long vectors on one host

## Roofline
An output may change only after the agreement, so each rank writes its result twice: to the staging buffer, then to the
output. A probe in which 24 threads make just these two copies took, as the median of nine on a lightly shared machine:

| Bytes for each thread | `memcpy` | Non-temporal stores, SSE2 | Non-temporal stores, AVX-512 |
|---|---|---|---|
| 1 MiB | 0.12 ms | 0.51 ms | 0.43 ms |
| 16 MiB | 13.3 ms | 8.7 ms | 7.3 ms |

The first guess was that these copies dominate. They do not: the sliced scan took 2.3 to 3.4 ns a byte at every size
from 64 KiB, which fits the caches, to 16 MiB. That points to the traffic between caches as the limit. The sliced shape
reads every byte from another core twice; the chain reads it once, from a neighbour.

## Options
Exclusive scan of affine maps on 24 ranks, median call in ms, two alternating runs on an otherwise idle 32-core virtual
machine. Figures compare within one table.

| Shape and segment, at first | 1 MiB | 16 MiB |
|---|---|---|
| Sliced, 32 KiB, 2 in flight (the former default) | 3.1, 3.0 | 56.6, 53.8 |
| The same, with direct gather and huge pages | 3.0, 2.7 | 48.3, 50.7 |
| The same, with non-temporal stores too | 4.1, 3.5 | 54.1, 56.1 |
| Sliced, 128 KiB, all three | 3.7, 3.6 | 50.6, 48.1 |
| The same, without direct gather | 3.5, 3.3 | 46.8, 45.6 |
| The same, with direct gather and 1 in flight | 4.8, 4.0 | 61.7, 58.9 |
| Sklansky, 32 KiB | 4.6, 4.4 | 58.6, 67.7 |
| **Chain**, 16 KiB, 16 in flight | 2.2, 2.7 | 34.9, 37.2 |

"Direct gather" copied the slices from the other lanes straight into the staging buffer, which saves one copy. With
non-temporal stores it was slower, and it was not kept. Longer software prefetches and binding the ranks changed nothing.

| The chain, each change by itself | 1 MiB, 16 KiB | 4 MiB, 16 KiB | 16 MiB, 32 KiB |
|---|---|---|---|
| Ordinary stores, small pages | 2.1, 2.5 | not run | 45.9, 51.1 |
| Huge pages for staging | not run | 10.3, 11.4 | 49.8, 51.6 |
| And non-temporal stores | 2.6, 2.8 | 9.2, 9.7 | 38.6, 43.6 |
| 8 in flight, not 16 | 3.1, 2.5 | not run | not run |
| 128 KiB segments | not run | not run | 52.5, 60.0 |

So non-temporal stores start at 4 MiB. Huge pages made no measurable difference to a repeated call; they are kept for
the page faults of the first, which were not timed.

| Default, before and after | 64 KiB | 128 KiB | 256 KiB | 1 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|---|---|
| Before | 0.17, 0.16 | 0.28, 0.33 | 0.64, 0.64 | 3.1, 2.9 | 53.8, 58.7 | not run |
| After | 0.16, 0.16 | 0.30, 0.30 | 0.49, 0.63 | 2.0, 2.1 | 35.6, 38.5 | 152 |

The cost model now bounds a plan by its traffic between caches. At 1 MiB it still chose the sliced shape for all-reduce
(3.1, 2.5 against the chain's 1.7, 1.7) and reduce (2.1, 1.9 against 1.4, 1.4), until it charged each sliced segment
for its wait for the slowest lane.

## Why 1 MiB is not twice as fast as Open MPI
Open MPI's linear scan takes 1.3 ms a call in a loop, where calls overlap, and 18 ms with a barrier after each. Twice its
speed is 0.65 ms. A probe without the library ran the chain on 24 threads with a plain addition for the operator, a
staging copy, a barrier and the copy to the output. Medians of three runs, in ms, with builds on 8 other cores:

| Probe | Runs |
|---|---|
| Each thread reads its own buffer, not its neighbour's | 0.12, 0.13, 0.12 |
| The chain, 16 KiB segments | 1.01, 0.88, 0.77 |
| With huge pages | 0.85, 0.83, 0.77 |
| With a prefetch for writing | 0.76, 0.85, 0.79 |
| With non-temporal stores to the shared buffer | 0.68, 0.65, 0.68 |
| Without staging: the output is copied from the neighbour after the barrier | 1.05, 0.96, 0.96 |

So moving 1 MiB between the caches of each pair of neighbours is the roofline, and it alone exceeds the target, without any
real operator. In the library about 60% of all samples were waits. These designs were then tried in it, as the
median of four alternating p50s, in ms; the two columns are separate runs, and the first had more background load:

| Change | First run | Second run |
|---|---|---|
| None: 16 segments of 16 KiB | 2.07 | 1.37 |
| 64 segments, so that the window covers all 24 lanes | 2.39 | |
| Polling only the first of the segments that await the same signal | 1.82 | |
| That with 64 segments | 2.41 | |
| And the operator reads the caller's input in place | 2.72 | |
| Or the result is written straight to the staging buffer | 1.87 | |
| Both, with 32 segments | 1.47 | 1.28 |
| Both, and prefetches of the whole operand and result | | 1.18 |
| Non-temporal stores to the shared slot, alone; with both | | 1.58; 1.33 |
| A prefetch of the whole operand, alone | | 1.28 |

The runs of one row spread by up to 40%. All changes together gain 14 to 29%, leave the call at 1.1 times Open MPI's speed,
and need aligned user buffers and slots that are not in shared memory. None was kept.

## Other layouts, before the sweep
`cost-model.md` has the later changes for the last two.

- Polling a pipeline every 20 µs instead of 200 µs changed single 1 MiB runs by −5% (24 ranks on 4 virtual nodes), +5%
  (16 on 16) and −8% (128 ranks on one host). That is within the noise, so the interval stays.
- With 128 ranks on 32 cores, the default took 29 ms at 1 MiB, and six forced plans 31 to 46 ms. Its estimate is still
  far too low, because the traffic bound applies only with a core for each rank.
- On virtual nodes the default is not always the best. With 24 ranks on 4 nodes at 64 KiB it took 0.60 ms, and
  `two-tree` 0.46. With 16 on 16 at 1 MiB it took 7.6 ms, and 32 KiB segments 6.3.

## The sliced tree against MPICH

Each row is from one run, so its ratio is approximate. MPICH runs over TCP, with one rank on each machine.

| Machines | Call | Vector | rankscan | MPICH | The MPI calls |
|---|---|---|---|---|---|
| 64, MTU 60,000 | Deferred scan with total, 4,096 ranks | 32 KiB | 17 ms | 28 ms | Exscan, Bcast |
| | | 128 KiB | 22 ms | 43 ms | |
| | | 512 KiB | 46 ms | 130 ms | |
| 32, MTU 1,500 | Exclusive scan of 64-bit sums, 32 ranks | 1 MiB | 57 ms | 154 ms | Exscan |

Open MPI was not part of these runs. Expect its linear scan to be much closer at 1 MiB, as it is on one machine.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Pipelines
A large element-wise vector is cut into segments of 8 KiB to 1 MiB. Each segment runs the whole pattern, up to 16 at a
time, and as many as fit the socket buffer. No lane can finish a segment before every lane has started it, so a fast
sender cannot overrun a slow receiver. On a single host whose ranks share cores, one segment is in flight, so that it
stays in the cache.

The transport adapts the sending rate to the network.
`--timeout` covers the whole call, so it must exceed the transfer time.

Any pattern can be pipelined; these three have constant work for each segment:

- `binary-tree` (doubly pipelined; Sanders and Träff 2006). The tree is in rank order. A node sends left·x·right up. It
  receives P, the prefix before its subtree, and sends P to the left and P·left·x to the right. Its prefix is P·left.
- `two-tree` (Sanders, Speck and Träff 2009) alternates between two such trees. An inner node of one is a leaf of the
  other, so an endpoint's mean load is two thirds of an inner node's.
- `linear` passes prefix·x along the endpoints, and the total or an acknowledgement back.
