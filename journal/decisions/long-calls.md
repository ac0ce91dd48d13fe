# Long calls: copies, the cipher, and UDP against TCP

## Problem
An all-reduce of a sum over sockets had half of MPI's speed at 1 and 16 MiB, and on one host 0.86 of it at 16 MiB. The targets were 1.5 times the
faster MPI in every such row, and 80% of TCP's rate between real hosts.

## Roofline
Passes over each byte of the vector, on each of 8 ranks, for an all-reduce over sockets. A rank sends and receives 1.75 vectors.

| Pass | Before | Now | MPI |
|---|---|---|---|
| Input to shared memory, so that the agent can resend it | 1 | 1 | |
| To the send buffer | 1.75 | | |
| Encrypt, decrypt | 3.5 | 3.5 | |
| The kernel's two copies | 3.5 | 3.5 | 3.5 |
| To the mailbox, and to the slot | 3.5 | 1.75 | |
| The operator, and copies of own slices | 1.75 | 1.75 | about 1.9 |
| To the staging memory, and after the agreement to the output | 2 | 1 | |
| Sum | 17 | 12.5 | 5.4 |

Even without any copy of ours, the cipher and the kernel are 8.75 passes against MPI's 5.4. **An encrypted sum over the loopback cannot reach 1.5
times an unencrypted MPI that sends the same bytes**, on UDP or on TCP. It wins only where MPI's algorithm is worse.

## What each change gained
Microseconds of CPU for each call and rank, in copies, the cipher, the operator and the kernel's copies and page faults. They are from `perf`, for an
all-reduce of a sum on 4 ranks, in two runs on a loaded Xeon. Each row adds one change; commit 6e5867f9 has a switch for each.

| Change | Sockets, 1 MiB | Sockets, 16 MiB | One host, 1 MiB | One host, 16 MiB |
|---|---|---|---|---|
| The cipher reads the slots (the start of this table) | 1,296, 1,417 | 31,200, 26,300 | 375, 369 | 11,000, 10,800 |
| Repeated calls keep their staging memory | 1,421, 1,334 | 28,200, 26,100 | 388, 372 | 8,500, 8,700 |
| Fragments go to their slots | 1,269, 1,338 | 25,700, 23,600 | | |
| Programs write private outputs to the staging memory | 1,076, 1,242 | 22,600, 22,700 | 348, 326 | 8,000, 8,900 |
| Sliced lanes share one total | | | 235, 236 | 5,200, 5,200 |

Nanoseconds to seal a datagram whose source is not in the cache, best of seven, on that Xeon:

| Implementation | 1,400 bytes | 60,000, copied first | 60,000, from the source |
|---|---|---|---|
| libsodium, which processors without 512-bit VAES used | 1,426 | 47,000 | |
| libipsec-mb, AVX2 | 563 | 20,800 | 17,500 |
| libipsec-mb, VAES | 392 | 12,600 | 11,100 |

On a cluster of AVX2 machines, libsodium had taken 3.6 of a host's 139 CPU seconds in the night. Segmentation and receive offload existed already.

## Against MPI
8 ranks on a quiet AMD EPYC with AVX2, at sizes that were not tuned (the script is in commit 78c911a2, on `bulk-final-bench`); medians of three alternating launches. A cell has the ms before and now, the ms of the faster of Open MPI 5 and MPICH 5
with their default algorithms, and the speedup. MPI's scans and reduce are followed by a barrier, and its all-reduce is not. Launches differed by up to 40%. 21 of 32 rows reach 1.5, against 14 before.

| Transport, operator | KiB | All-reduce | Exclusive scan | With total | Reduce |
|---|---|---|---|---|---|
| Shared memory, sum | 1,100 | 0.74 → 0.66; 1.27; 1.92 | 0.65 → 0.66; 1.51; 2.29 | 0.89 → 0.84; 2.65; 3.15 | 0.68 → 0.62; 1.09; 1.76 |
| Shared memory, sum | 15,000 | 19.55 → 10.83; 14.92; **1.38** | 19.58 → 13.45; 38.31; 2.85 | 27.06 → 20.7; 48.14; 2.33 | 13.15 → 9.8; 12.74; **1.30** |
| Shared memory, affine | 1,100 | 0.82 → 0.73; 2.41; 3.30 | 0.93 → 0.81; 2.69; 3.32 | 1.3 → 1.24; 4.43; 3.57 | 0.75 → 0.68; 2.66; 3.91 |
| Shared memory, affine | 15,000 | 22.05 → 13.09; 54.41; 4.16 | 19.48 → 16.3; 56.88; 3.49 | 30.52 → 21.29; 63.69; 2.99 | 14.87 → 12.08; 47.55; 3.94 |
| Sockets, sum | 1,100 | 5.71 → 4.04; 1.91; **0.47** | 3.85 → 2.39; 2.54; **1.06** | 7.96 → 5.22; 5.15; **0.99** | 5.22 → 2.81; 2.98; **1.06** |
| Sockets, sum | 15,000 | 77.49 → 42.35; 32.09; **0.76** | 51.8 → 32.52; 46.87; **1.44** | 86.82 → 54.63; 81.37; **1.49** | 58.89 → 35.08; 44.24; **1.26** |
| Sockets, affine | 1,100 | 5.33 → 3.94; 6.93; 1.76 | 3.95 → 2.55; 3.97; 1.56 | 7.41 → 4.86; 6.22; **1.28** | 6.28 → 3.74; 6.12; 1.64 |
| Sockets, affine | 15,000 | 83.07 → 52.45; 123.32; 2.35 | 53.33 → 35.89; 62.71; 1.75 | 86.07 → 51.36; 95.37; 1.86 | 59.82 → 34.29; 78.16; 2.28 |

The sums over sockets have the roofline above; Open MPI is the faster peer there, and MPICH is slower than the library in every row. The sums of 15,000 KiB on one host are probably bound by memory: the input is copied to a
slot before the lanes read it, which MPI's read of another process's memory avoids.

The exchanges against MPI with a barrier, in the same runs:

| Transport | KiB | All-to-all | All-gather | Gather | Scatter |
|---|---|---|---|---|---|
| Shared memory | 1,100 | 0.501 ms, 0.45x | 0.212 ms, 2.27x | 0.117 ms, 1.93x | 0.205 ms, 0.69x |
| Shared memory | 15,000 | 12.3 ms, 0.34x | 6.29 ms, 1.14x | 2.38 ms, 1.32x | 2.41 ms, 0.67x |
| Sockets | 1,100 | 1.75 ms, 0.49x | 1.38 ms, 0.55x | 0.611 ms, 0.67x | 0.71 ms, 0.71x |
| Sockets | 15,000 | 26 ms, 0.41x | 22.3 ms, 0.49x | 9.33 ms, 0.46x | 9.83 ms, 0.45x |

An exchange copies each byte three times on one host (slot, staging memory, output), and MPI once. Over sockets it has eight passes against two. It is faster than MPICH over sockets in 7 of 8 rows.

## What gained nothing
On a quiet AMD EPYC with AVX2, 8 ranks, all-reduce of a sum, best of two medians:

- Segments of 128 KiB to 1 MiB, 1 to 4 in flight, radix 2, 3 and 8, the two-tree and the chain: 3.1 to 5.2 ms at 1 MiB over sockets, against the default's 3.5, and
  46 to 79 ms at 16 MiB against 59. The guess that segments within the L2 cache would win was wrong. The best at 16 MiB was the two-tree with 8 segments of 32 KiB, in one
  of 54 settings, and its neighbors had 56 ms; the planner was not fitted to it.
- Ordinary instead of non-temporal stores: 18.7 against 17.2 ms on one host at 16 MiB.
- An exchange's segment size over the loopback. On one host, 64 to 128 KiB a rank took 0.27 to 0.30 ms at 1 MiB instead of 0.44, and is now the limit there.

## A collapse with 300 endpoints
An all-to-all of 3 MB between 300 endpoints on 3 cores failed by timeout in most runs, with millions of dropped requests. A sender that is descheduled between its
timestamp and its system call looks like a long queue, and two such datagrams on any of 90,000 paths counted as congestion. All bytes then went through the one agent.
Limiting the probes of a silent receiver failed in 2 of 3 runs. Granting to 32 senders at a time failed in 3 of 4, but with a fifth of the drops and an agreed timeout instead of
`kNoQuorum`. Requiring four separate samples of a standing queue passed 5 of 5. All three are kept. Real congestion with hundreds of endpoints behind one agent can still be that slow.

## UDP or streams
`bulk_benchmark --tcp` runs the same all-to-all on plain TCP, without encryption or staging, and then the same barrier. That is the floor of a bulk path on streams.

In network namespaces with links of 400 Mbit/s, a queue of 20 ms and an MTU of 1,500, on 6 hosts, one run:

| All-to-all | Library, UDP | Plain TCP |
|---|---|---|
| 1 MiB | 26 ms | 32 ms |
| 8 MiB | 217 ms | 240 ms |

Against a continuous TCP transfer between 4 such hosts (44.7 MB/s), calls of 1 and 8 MiB reached 80 to 88%, and 74 to 81% with a queue of 3 ms. The headers alone allow 94%.

On 64 virtual machines with an MTU of 60,000, one rank each, in one job; the median of at least three calls:

| All-to-all | Library, UDP | Plain TCP | TCP's time / the library's |
|---|---|---|---|
| 64 KiB | 41 ms | 80 ms | 1.95 |
| 1 MiB | 70 ms | 96 ms | 1.37 |
| 16 MiB | 251 ms (66 MB/s) | 285 ms | 1.14 |
| 64 MiB | 1,027 ms (63 MB/s) | 760 ms | 0.74 |

Streams would lose up to 16 MiB even without a cipher, and gain at most a quarter at 64 MiB. So the bulk path stays on UDP, where the agent resends a dead rank's
messages and the simulator runs it. A wrong guess: on an earlier cluster the all-to-all seemed to reach 30% of TCP. That probe timed one host's own transfer (176 MB/s), whereas
a collective waits for the slowest host (98 MB/s) and then for a barrier.

An exchange's default is 4 segments of 2 MiB in flight. At 16 MiB the first cluster gave 294 ms for it, 264 for 4 of 1 MiB, 331 for 2 of 3.5 MiB and 503 for 4 of 3.5 MiB. The second gave 251 for it, and 577 and
573 for 8 of 1 MiB and of 0.5 MiB, which is not explained. Those runs still divided the eager bytes by four rounds, although an exchange has one.

## The window of a pipeline between machines
The planner chose radix 2, which has the fewest messages, because it assumed that two segments in flight hide 11 hops. Under load a hop took about 5 ms, not 1.
All-reduce of 16 MiB on 64 machines, with the sliced tree unless stated:

| Radix, segment, in flight | First cluster | Second cluster |
|---|---|---|
| The former default | 1,065 ms | 1,110 ms |
| 2, 1 MiB, 4 | 874 | |
| 4, 1 MiB, 8; 16 | 796 | 731 |
| 8, 256 KiB, 16 | | 666 |
| 8, 1 MiB, 4 | | 484 |
| **8, 1 MiB, 8** | | **353 (90 MB/s)** |
| Two-tree, 256 KiB, 16 | | 1,158 |

Between machines the model now charges a pipelined hop eight times its idle latency, hides waits only in part, and lets a sliced tree fill the socket buffer. It chooses radix 8 with 7 segments of 1 MiB.
The cost is on capped links in namespaces: 8 hosts and 12 MB took 1 to 5% longer with queues of 3 and 20 ms, and 2 to 5% less with one of 100 ms.

On a third cluster, with one machine of half the others' speed, the default took 634 ms for an all-reduce of 14 MiB, and 625 ms for an all-to-all. The reference on plain TCP did not finish within the script's 25 s there, so those
figures have no floor beside them.

On 8 machines with an MTU of 1,500, in one run, an all-to-all of 1.1, 3.5 and 12 MiB took 20, 46 and 120 ms, and on plain TCP 22, 52 and 161 ms. An all-reduce of 12 MiB took 254 ms, at 83 MB/s a host.
The continuous rate of TCP was not measured there.
