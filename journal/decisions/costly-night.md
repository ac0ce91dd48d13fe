# The night with long vectors and a costly operator, on 64 machines

## Problem
The loop applied the operator four times for each rank, step and element, and sent three dense vectors a step through each host.
This entry has the measurements of the whole change. Its parts are in [lane-leader.md](lane-leader.md),
[lane-batches.md](lane-batches.md), [wire-codec.md](wire-codec.md), [chained-carry.md](chained-carry.md) and
[mispredictions.md](mispredictions.md).

## Method
64 virtual machines of 2 cores, whose speeds differ by up to a factor of two. The old version is commit 249f1bc, and it alternates
with the new one on one cluster. Times are seconds for 20,000 steps on 4,096 ranks. A step count in parentheses means that the time
is scaled; each such run took 1.3 to 14 s, and mostly 4 to 9, so both versions pay about the same share for the growth of the window. Digests were equal
wherever both versions ran the same step count, and `user_loop --verify` agreed in place. The first two rows were measured after the
last change to the cost model, and the others just before it.

## Results
| Case | Old | New | Ratio of medians | Target |
|---|---|---|---|---|
| 8 books | 3.24, 3.02, 3.16 | 1.70, 1.65, 1.67 | 1.9 | 2: **missed** |
| 64 books | 18.2, 18.3, 17.4 (5,000) | 4.70, 3.98, 3.88 | 4.6 | 4 |
| 512 books | 187, 149, 154 (500) | 23.9, 22.6, 19.7 (6,000) | 6.8 | 8: **missed** |
| 4,096 books | 2,692, 2,241, 2,151 (50) | 91, 74, 68 (2,000) | 30 | 30 |
| `user_loop`, 1.6 µs, unchanged | 413, 389, 397 (300) | 77, 73, 71 (1,500) | 5.4 | 5 |
| The same in place | | 23.4, 22.7, 22.4 (6,000) | 17 | 15 |
| `user_loop`, 16 µs, unchanged | 3,568, 3,462, 3,473 (40) | 738, 576, 645 (200) | 5.4 | 5 |
| The same in place | | 127, 121, 119 (1,500) | 29 | 25 |
| A position limit that changes in every step | 14.8, 12.6, 14.3 (5,000) | 4.88, 4.39, 4.49 | 3.2 | 2.5 |
| `feedback_loop` at 10% | 61, 61, 63 (1,500) | 37, 33, 33 (1,500) | 1.8 | 1.5 |

With 5,000 steps on both sides, the position limit took 7.1 s, which is only 2.0 times faster. Batched MPICH 5.0.2, with one rank
on each machine, no trades and the best of three batch lengths, took 5.16, 4.66 and 3.97 s for 8 books, and eight times as long for
64. That is 2.8 and 9.4 times the new medians, against targets of 2.5 and 5.

These cases ran once:

| Case | Old | New | Ratio | Target |
|---|---|---|---|---|
| 128 ranks, 16 µs, 37 events | 150 | 57 | 2.6 | 2.5 |
| The same with every element touched | 183 | 74 | 2.47 | |
| Rounding with an exact identity, 1.6 µs | 360 | 120 | 3.0 | 2.5 |
| Every element touched, 1.6 µs | 363 | 208 | 1.7 | |
| 8 elements in place, 1.6 µs | 49 | 5.3 | 9.3 | 5 |
| 8 elements in place, 16 µs | 467 | 19.3 | 24 | 25: **missed** |
| Dense random matrices, a cheap operator | 25.1 | 20.6 | 1.2 | |
| The same on 128 ranks | 8.98 | 9.64 | 0.93 | 0.95: **missed** |
| Lockstep (two runs) | 215, 192 | 233, 178 | 1.0 | |

Applications for each rank, step and element fell from 4.0 to 0.69, to 2.06 if every element is touched, to 1.2 for a rounding
operator, and to 0.10 in place. In-place steps gain only where ranks outnumber cores.

With 3,000 ranks the old version has less to lose. The ratios were 1.7 with 8 books and 3.7 with 64 (three runs each), and in one run
each 6.1 with 512 books, 30 with 4,096, 5.0 and 5.8 for the unchanged `user_loop`, and 15 and 23 in place.

| Machines | 64 | 32 | 16 | 8 |
|---|---|---|---|---|
| 8 books, old and new | 3.16, 1.67 | 5.2, 2.9 | 8.6, 4.8 | 23, 9.3 |
| 64 books, old and new | 18.2, 3.98 | 28, 7.4 | 44, 8.5 | 132, 15.8 |

The whole command takes 0.7 to 0.8 s more than `replay_seconds`: 2.4 s with 8 books and 4.8 s with 64. The longest gap between steps was
73 to 105 ms with 8 or 64 books, up to 0.36 s with 512, and up to 0.54 s with 4,096.

Lockstep on one core, in 24 alternating runs on 8 machines, took a median of 1.22 times the time of commit 04fb530 with 32 ranks, and
1.19 times with 128. That target is **missed**. Against 249f1bc the medians are 1.03 and 1.00, with single runs from 0.54 to 1.68.

On one machine of 32 cores, whose speed varied widely, three alternating runs gave these unscaled seconds:

| Case | Old | New |
|---|---|---|
| 4,096 ranks on 64 virtual nodes, 8 books, 10,000 steps | 9.0, 12.8, 11.2 | 7.3, 4.6, 5.1 |
| The same with 64 books, 2,000 steps | 8.2, 6.7, 10.9 | 1.9, 5.2, 2.7 |
| 16 ranks, 3,000 steps | 1.60, 1.60, 1.51 | 1.63, 1.51, 1.53 |
| 4 ranks, a million steps of two events | 1.03, 1.04, 1.13 | **1.84, 1.52, 1.47** |

## What each part gains
The first two rows are single runs on one earlier cluster. The last has medians of three runs, on two other clusters.

| Step | 8 books | 64 books |
|---|---|---|
| The codec alone | 3.58 to 3.00 | 18.7 to 15.7 |
| Lane leaders and in-place steps on top of it | 3.00 to 2.73 | 15.7 to 7.5 |
| The chained carry on top of everything else | 1.96 to 2.09 | 5.01 to 4.13 |

The codec removed three quarters of the bytes but only a sixth of the time. **The guess that bytes were the limit was wrong** on this
cluster: at a window of 64, the round trips and 32 ranks' vectors were.

## The roofline
The night follows the slowest host. In one run that host was 97% busy while a typical one was 65% idle. The floors below use 16 ns
of kernel time for an event, 23 MB/s a host (which the replay of 4,096 books sustained, so the true limit is no lower), and the time
of an application that the old version showed on the slowest host, 2.4 and 21 µs. The tunnel between the machines uses their cores,
so the floors add up rather than overlap.

| Case | Events | Operator | Bytes | Measured |
|---|---|---|---|---|
| 64 books | 0.4 s | 0.15 s | 3.4 s | 4.0 s |
| Unchanged, 1.6 and 16 µs | not measured | 68 and 600 s | about 12 s | 73 and 645 s |
| In place, 1.6 and 16 µs | not measured | 10 and 89 s | about 12 s | 23 and 121 s |

In place at 16 µs, the cores are about half idle. The timeout limits the window to 64 steps, and the two lanes of a host wait for
each other's applications.

## What limits the misses
- **8 books.** The first 1,000 steps take 0.3 s, while the window grows. One host's share alone took 0.9 s on the median machine and
  1.4 to 2.2 s on the slowest, against 0.55 s with one rank a core, because a rank has only 37 events in a step. Later changes saved
  14% of that. A larger window and more batches in flight gained nothing.
- **512 books.** Hosts spend about as long in the kernel as in the replay, much of it on the first touch of pages. A host also uses
  more memory than before: 233 to 277 MiB against 106, and with 4,096 books 439 to 495 against 349.
- **One rank a core with a cheap operator** gains nothing from lanes, and pays for their bookkeeping; see
  [lane-leader.md](lane-leader.md).
