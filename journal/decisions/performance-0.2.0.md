# Measurements of version 0.2.0 on one machine

`benchmarks/compare.py` and `benchmarks/fault_costs.py --trials 3` ran once, at commit `c3a42e9`, on an idle virtual
machine without AVX-512. Its processors waited 13 s in all for their host, during 5,900 s of processor time. The groups
`ranks-1000`, `long-64mib` and `night`, and `sweep_plans.py`, were not run; [performance-0.1.0.md](performance-0.1.0.md)
has their last figures.

| Call | rankscan, µs | p50 / p99, µs | Fastest reference | Reference, µs | Reference / rankscan | Target |
| --- | --- | --- | --- | --- | --- | --- |
| 24 ranks, blocking exclusive-scan-with-total, 8 elements | 8.72 (8.22 to 9.16) | 8.01 / 45 | Open MPI 5.0.11 exscan+bcast+agree | 26.1 (26.1 to 26.2) | 2.99 (2.85 to 3.18) | 3: missed |
| 24 ranks, blocking exclusive-scan, 8 elements | 7.96 (7.62 to 8.53) | 7.42 / 41.5 | Open MPI 5.0.11 exscan | 14.3 (12.5 to 25.9) | 1.68 (1.57 to 3.39) | 2: missed |
| 24 ranks, blocking exclusive-scan-with-total, 64 elements | 31.4 (29.4 to 38) | 30.3 / 97.5 | Open MPI 5.0.11 exscan+bcast+agree | 88 (87.2 to 93.3) | 2.96 (2.32 to 2.97) | 3: missed |
| 24 ranks, blocking exclusive-scan, 64 elements | 28.2 (27.6 to 28.2) | 26 / 110 | Open MPI 5.0.11 exscan | 65.2 (52 to 86.9) | 2.31 (1.84 to 3.14) | 2: met |
| 24 ranks over sockets, deferred exclusive-scan-with-total, 8 elements | 83 (80.2 to 84.3) | 85.1 / 256 | MPICH 5.0.2 exscan+bcast+barrier | 300 (285 to 305) | 3.56 (3.43 to 3.81) | 3: met |
| 24 ranks over sockets, deferred exclusive-scan-with-total, 64 elements | 192 (191 to 194) | 202 / 471 | MPICH 5.0.2 exscan+bcast+barrier | 360 (358 to 440) | 1.88 (1.84 to 2.29) | 3: missed |
| 24 ranks, deferred exclusive-scan-with-total, 8 elements, +10 µs | 41.2 (40.5 to 42) | 38.8 / 125 | least depth | 50 (50 to 50) | 1.21 (1.19 to 1.24) | 0.8: met |
| 24 ranks, deferred exclusive-scan-with-total, 8 elements, +100 µs | 315 (313 to 323) | 306 / 481 | least depth | 500 (500 to 500) | 1.59 (1.55 to 1.6) | 0.8: met |
| 24 ranks, deferred exclusive-scan-with-total, 64 elements, +10 µs | 45.4 (44.8 to 45.9) | 41.9 / 154 | least depth | 50 (50 to 50) | 1.1 (1.09 to 1.12) | 0.8: met |
| 24 ranks, deferred exclusive-scan-with-total, 64 elements, +100 µs | 150 (149 to 157) | 144 / 304 | least depth | 500 (500 to 500) | 3.33 (3.18 to 3.36) | 0.8: met |
| 256 ranks, blocking exclusive-scan-with-total, 8 elements | 73.5 (71.3 to 75.8) | 66 / 303 | Open MPI 5.0.11 exscan+bcast | 846 (780 to 864) | 11.4 (10.6 to 11.9) | - |
| 256 ranks, blocking exclusive-scan-with-total, 64 elements | 183 (176 to 186) | 156 / 1,033 | Open MPI 5.0.11 exscan+bcast | 1,256 (1,207 to 1,261) | 6.85 (6.75 to 6.9) | - |
| 3,000 ranks, deferred exclusive-scan-with-total, 8 elements | 861 (816 to 887) | 842 / 2,870 | futex barrier | 762 (709 to 788) | 0.915 (0.799 to 0.934) | 0.667: met |
| 3,000 ranks, deferred exclusive-scan-with-total, 64 elements | 2,155 (2,127 to 2,194) | 2,231 / 4,975 | futex barrier | 758 (698 to 764) | 0.346 (0.324 to 0.359) | 0.667: missed |
| 4,096 ranks, deferred exclusive-scan-with-total, 8 elements | 1,234 (1,171 to 1,272) | 1,223 / 3,420 | futex barrier | 979 (967 to 1,135) | 0.793 (0.76 to 0.969) | 0.667: met |
| 4,096 ranks, deferred exclusive-scan-with-total, 64 elements | 3,165 (3,146 to 3,246) | 3,172 / 8,625 | futex barrier | 1,123 (1,018 to 1,172) | 0.346 (0.324 to 0.37) | 0.667: missed |
| 24 ranks, blocking exclusive-scan, 1 MiB | 1,895 (1,717 to 1,933) | | Open MPI 5.0.11 (default algorithms) exscan | 1,452 (1,296 to 1,460) | 0.766 (0.67 to 0.85) | 2: missed |
| 24 ranks, blocking exclusive-scan, 1 MiB | 1,812 (1,587 to 1,827) | | MPICH 5.0.2 exscan+barrier | 8,271 (7,266 to 8,386) | 4.59 (4.01 to 5.21) | - |
| 24 ranks, blocking inclusive-scan, 1 MiB | 1,845 (1,825 to 1,918) | | Open MPI 5.0.11 (default algorithms) scan | 1,928 (1,766 to 1,984) | 1.04 (0.921 to 1.09) | 2: missed |
| 24 ranks, blocking reduce, 1 MiB | 1,444 (1,382 to 1,450) | | MPICH 5.0.2 reduce | 2,723 (2,676 to 3,018) | 1.94 (1.89 to 2.08) | 1: met |
| 24 ranks, blocking all-reduce, 1 MiB | 1,903 (1,811 to 2,035) | | MPICH 5.0.2 allreduce | 4,773 (4,722 to 4,857) | 2.48 (2.39 to 2.64) | 1: met |
| 24 ranks, blocking exclusive-scan, 16 MiB | 35,473 (34,490 to 35,996) | | Open MPI 5.0.11 (default algorithms) exscan | 91,736 (86,020 to 92,134) | 2.55 (2.42 to 2.67) | 2: met |
| 24 ranks, blocking exclusive-scan, 16 MiB | 36,624 (36,028 to 36,800) | | Open MPI 5.0.11 exscan+barrier | 153,282 (146,838 to 154,087) | 4.21 (3.99 to 4.25) | - |
| 24 ranks, blocking inclusive-scan, 16 MiB | 35,815 (34,180 to 37,343) | | Open MPI 5.0.11 (default algorithms) scan | 98,801 (94,529 to 99,066) | 2.65 (2.64 to 2.9) | 2: met |
| 24 ranks, blocking reduce, 16 MiB | 23,238 (21,524 to 23,631) | | Open MPI 5.0.11 reduce | 47,937 (45,676 to 49,885) | 2.15 (1.93 to 2.23) | 1: met |
| 24 ranks, blocking all-reduce, 16 MiB | 37,336 (36,021 to 40,438) | | MPICH 5.0.2 allreduce | 109,031 (107,196 to 131,391) | 2.92 (2.65 to 3.65) | 1: met |

Mean time of a step: the median of 3 alternating runs, and their range. 32 cores of AMD EPYC, Linux 6.18.

## What this does not show
Version 0.1.0 was measured on another machine, and not beside this run, so these figures neither show nor exclude a
regression. Both sides took about twice as long here for 64 elements on 24 ranks. Three ratios are clearly worse than
they were there: 64 elements over sockets (1.9 against 3.2), 64 elements on 4,096 ranks (2.9 times the barrier against
1.9), and most long vectors (the exclusive scan of 1 MiB has 0.77 against 1.2). The lack of AVX-512 is the likely cause
of most of that.

As a rough check, commit `04fb530` and this version alternated four times on a loaded machine. The table has the median
scan with total, in µs. Only the path through sockets was slower in every pair; it has not been profiled.

| Call | `04fb530` | 0.2.0 |
|---|---|---|
| 12 ranks over sockets, 64 elements, deferred | 58, 64, 61, 64 | 67, 73, 66, 88 |
| 12 ranks, 64 elements | 12, 12, 12, 14 | 12, 12, 13, 13 |
| 12 ranks, 1 MiB | 1,277, 1,166, 1,140, 1,150 | 1,128, 1,263, 1,238, 1,121 |
| 480 ranks on 4 cores, 64 elements, deferred | 1,697, 2,308, 2,527, 2,164 | 2,110, 1,471, 2,874, 1,696 |

A killed rank cost a replay on 8 ranks 35 ms, against 6 ms in 0.1.0. The step loop takes a snapshot every 50 ms, where
the former replay repeated at most 32 steps.

## The manual's other figures
They come from [lockstep.md](lockstep.md), [call-groups.md](call-groups.md), [sliced-tree.md](sliced-tree.md),
[canonical-tree.md](canonical-tree.md), [gateways.md](gateways.md) and [congestion-control.md](congestion-control.md),
and were measured during the work that those entries describe.
