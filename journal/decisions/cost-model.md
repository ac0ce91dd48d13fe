# The planner's cost model

## Problem
The fewest rounds are not the fastest: on 64 real machines, raw patterns took 10.1 ms in 6 one-ported hops, 7.6 ms in 2
hops of radix 8, and 11.4 ms in one all-to-all hop. The model needs a cost for each message beside the latency, and all
ranks must reach the same choice without talking.

## Decisions
- The round bound is a constraint, and time is minimised within it. If no plan meets the bound, the least excess wins.
- A measured operator cost below about three times that of checked affine maps does not affect the pattern between
  endpoints. Otherwise noise flips near-ties (`butterfly` and `circulant` differ by 0.2% at 64 hosts), and
  `rankscan plan` could not predict `rankscan bench`.
- Endpoints that share a core pay for each other's mean work. That makes `tree` the default for 1,000 flat ranks on 32
  cores: about 2,000 messages a phase, and more applications on the leaders (43) than `two-phase` has anywhere.
- The constants between cores are estimates from the 0.28 µs transfer of a cache line, not fits.

## Measurements
`rankscan bench`, exclusive scan of affine maps, median call in ms of three alternating runs. The 32 cores were shared
with 6 to 22 other runnable threads.

| 24 ranks, a core each, 4 MiB | Runs | Estimate |
|---|---|---|
| `sliced`, 32 KiB segments (default) | 8.4, 7.7, 6.3 | 3.2 |
| `sliced`, 256 KiB | 6.8, 7.5, 7.8 | 4.3 |
| `chain`, 8 KiB | 6.8, 6.8, 6.7 | 4.0 |
| `sklansky`, 16 KiB | 9.4, 9.2, 10.4 | 10.7 |

| 16 endpoints over loopback, 4 MiB | Runs | Estimate |
|---|---|---|
| `linear`, 64 KiB (default) | 11.6, 10.7, 9.1 | 10.1 |
| `linear`, 256 KiB | 11.5, 12.0, 12.3 | 13.2 |
| `two-tree`, 64 KiB | 12.2, 11.7, 15.2 | 14.8 |
| `two-tree`, 16 KiB | 12.4, 12.4, 13.1 | 15.1 |
| `binary-tree`, 64 KiB | 17.4, 17.0, 18.1 | 21.6 |

| 128 ranks on 32 lanes, 1 MiB | Runs | First estimate |
|---|---|---|
| `chain`, 16 KiB | 77, 88, 92 | 6.2 |
| `chain`, 32 KiB (the first default) | 48, 60, 56 | 5.9 |
| `chain`, 64 KiB | 47, 43, 44 | 6.0 |
| `sklansky`, 256 KiB | 44, 31, 35 | 6.4 |
| `sklansky`, unpipelined | 44, 33, 39 | 6.4 |

## A wrong guess
The first model let 16 segments in flight hide a chain's 32 dependent signals. With several ranks on a core that does
not happen: time grew with the segment count. A likely cause is that a leader sleeps on its oldest segment only. The
model now charges 25 µs for each such signal and no overlap, and chooses unpipelined `sklansky` for the last table.
Its absolute estimate there is still six times too low; it has no term for memory bandwidth.

## Not measured at first
Radix and shape for short vectors. Every attempt ran beside 30 to 3,800 runnable threads, and a 24-rank call varied
from 8 µs to 17 ms between runs of one plan. `journal/decisions/sliced-lanes.md` compares the lane shapes.

## Loopback endpoints with a core each
The default costs assumed a hop of 20 µs and 4 µs for a further message. Ranks that spin have no wake-up, so a message
costs nearly as much as a hop. Mean µs of a deferred scan with total on 24 flat ranks, three alternating runs on an
otherwise idle machine:

| Plan | 8 elements | 64 elements |
|---|---|---|
| Default with the former costs | 99, 95, 96 | 212, 209, 217 |
| Radix 3 | 82, 82, 82 | 209, 217, 218 |
| `circulant`, radix 2 | 93, 95, 86 | 209, 211, 215 |
| `butterfly`, radix 2 | 82, 71, 73 | 166, 173, 183 |
| **Default with `kLoopbackCosts`** | 84, 78, 76 | 177, 174, 173 |

At 8 elements that default is `circulant` of radix 2, so two rows are one plan, and their difference is noise.

## The sweep
`benchmarks/sweep_plans.py` found the following. It ran on 24 cores, with builds on the other 8. Figures are three
alternating runs of an exclusive scan, in µs.

Its first version reported a miss of 1.21 for two runs of the same plan, because forced options often select the default.
It now recognises a plan by its counts. The fastest of many screening runs was also often no faster in the finals.

| Case | Default before | Fastest rival | Cause and change | Default and rival after |
|---|---|---|---|---|
| 96 ranks, 8 B | 27, 28, 31 | 26, 21, 20 | A signal cost 25 µs whenever ranks shared a core, so `central` won. It now costs 0.4 µs, plus 0.3 for each further rank | 23, 24, 25; 20, 20, 23 |
| 96 ranks, 8 KiB | 83, 77, 78 | 59, 58, 57 | The same | 63, 69, 80; 60, 70, 57 |
| 96 ranks, 64 KiB | 312, 326, 305 | 217, 226, 260 | The same | 254, 263, 211; 296, 255, 303 |
| 12 nodes, 8 KiB | 94, 91, 93 | 82, 84, 78 | `butterfly` was no candidate for an exclusive scan | 93, 98, 99; 97, 102, 95 |
| 12 nodes, 64 KiB | 268, 267, 267 | 212, 223, 222 | That, and a loopback byte cost 2.5 ns (then set to 1) | 274, 284, 254; 241, 245, 258 |
| 12 nodes, 256 KiB | 805, 759, 794 | 606, 573, 557 | `linear` was estimated at 1,518 and `two-tree` at 1,614; see below | 923, 869, 888; 667, 795, 618 |

On 16 nodes the default was within 14% of seven forced plans at 64 KiB, 256 KiB and 1 MiB. The loopback estimates are
still up to twice too high below 1 MiB, mostly in the message overhead. Four corrections followed that table:

- 1 ns a byte moved 24 flat ranks with 64 elements from `butterfly` to `circulant`, which is 9% slower. It is now 1.5.
- A two-tree hides up to half of its fill time, as each endpoint is a leaf in half of the segments. That selects the rival
  of the last row.
- That term favoured segments of 8 KiB, which on 12 nodes took 310, 1,018 and 3,948 µs at 64 KiB, 256 KiB and 1 MiB against
  266, 741 and 2,740 for 16 KiB. So segments between endpoints start at 16 KiB.
- 24 ranks on 4 nodes took 1.27 times as long at 4 MiB with the default's 128 KiB segments as with 32 KiB. The memory term
  below now applies to every long vector, and the default is 64 KiB there.

The ratio was then 1.06 in that case, and 1.07, 0.88 and 0.93 on 16 nodes at 64 KiB, 256 KiB and 1 MiB.

**Ranks that share cores, 1 MiB.** No forced plan beat the default of 11 to 14 ms on 96 ranks, because the cause was
the window, which a user cannot force. Two runs each, in ms:

| `sklansky`, window × segment | Runs |
|---|---|
| A single step (the former default) | 14.1, 11.8 |
| 16 × 8 KiB | 12.0, 11.7 |
| 4 × 16 KiB; 2 × 16 KiB | 8.7, 8.6; 8.5, 8.0 |
| 2 × 64 KiB | 10.1, 8.4 |
| **1 × 64 KiB** | 6.8, 6.3 |
| 1 × 128 KiB | 7.5, 6.7 |
| `chain`, 16 × 32 KiB | 11.2, 10.4 |

The ranks of a lane keep its core busy with one segment, and each further segment evicts it. So the window is 1 there,
and the model has a term for the traffic to memory beyond 4 MiB a lane. It estimates 5.9 ms for 128 ranks on 32 cores; the
new default took 7.0 to 8.8 ms for 96 on 24.

**Between machines, 1 MiB.** The planner chose a single step, at 66 to 138 ms against the two-tree's 53 to 86. The
calibration's burst of 192 KiB gave 3.3 to 8.6 ns a byte, and sometimes none at all, where a loaded link costs 19. A long
vector's bytes now get the load factor twice, and each 64 KiB the overhead of a message. The first change alone still left
two of six scans as single steps. Short vectors keep their costs, so the replay's plans are unchanged.

**The replay's call on 32 machines**, 2,048 ranks, two alternating runs in ms:

| Plan | 8 elements | 64 elements |
|---|---|---|
| Default (`circulant`) | 8.2, 8.8 | 10.4, 8.9 |
| `butterfly`, radix 6 | 8.3, 8.0 | 9.6, 9.6 |
| `circulant`, radix 4 | 8.9, 8.8 | 10.5, 10.6 |
| `tree`, radix 6 | 9.5, 9.4 | 10.1, 11.5 |
| `butterfly`, radix 32 | 9.2, 8.7 | 11.6, 10.5 |

The run of 10.4 ms had chosen radix 32 after a noisy calibration.

## The first whole sweep
On 32 idle cores, 49 of 52 cases met their limit. At 64 KiB on 24 cores the default took 97 µs and the sliced shape 64:
the bound on transfers between caches predated the repaired prefetch, and put the sliced shape at 126 µs. Halving it for
vectors up to 64 KiB gave p50 values of 80 µs instead of 98 (scan) and 81 instead of 106 (with total), in three
alternating runs on a disturbed machine; six other sizes and collectives did not change. The other two misses are 64
elements at 256 and 1,000 ranks, where a radix-2 butterfly is 15% and 11% slower than Sklansky's shape. The model counts
one signal fewer for it, and not its doubled transfers. It was left, because that bound is not fitted for shared cores.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The planner
The planner estimates every pattern at the least radix for each round count, with every lane shape and segment size,
and takes the fastest within the round bound and the application bound. For one segment it uses

    hops · (latency − overhead) + messages · overhead + bytes · byte cost + applications · operator cost

along the critical path, plus the mean endpoint's work for each further lane on a core. A pipeline of S segments adds (S
− 1) · max(the busiest core's work, that latency / the segments in flight). Between machines its hops count eight times, for their queues,
and the waits of a segment divided by the segments in flight add to the work, so it prefers few rounds. The network costs are measured when the job starts. The
ranks measure the operator's cost during the first calls of each **shape**, which is a combination of collective,
operator and vector length. It affects the pattern between endpoints only above about 1.5 µs + 1 ns a byte. A costly
operator is timed on slices and on whole vectors, so that it is sliced only if its cost is per element. With a core for
each rank, the traffic between caches also bounds a plan's speed, and with shared cores the traffic to memory does.
`sweep_plans.py` checks its choices.

If the measured latency is at least 0.5 ms, a short call on up to 128 hosts mostly waits for the host that stalls longest. The planner then charges each message of a
typical host, and little for those of the busiest. On 64 hosts that selects the `star`, in which all hosts but host 0 send and receive one message, and two in a blocking call.

The step loop tells the planner what one of its steps costs: the time of an application, and the encoded sizes of an input and of
the carry. It samples them in its batches, and all ranks use the greatest of their values. With two batches in flight, the planner
prefers a lane shape that leaves the applications between lanes to the other lanes, because lane 0 makes those between hosts.

### The plan cache
Each rank keeps 128 plans. Below 64 KiB, vector lengths within about a quarter of each other share one, so all lengths of
one operator and collective need at most 60. If more shapes are in use, a random plan is evicted.
