# Measurements of version 0.1.0

These runs predate the step loop, so every replay here is in lockstep. [The manual](../../docs/reference/performance.md) has the current
figures.

Every figure is with the defaults on: `uniform` agreement, encryption and checked arithmetic. Elements are affine maps
of 128 bytes, and both sides of a comparison run the same operator code and check their results. Times are means unless
stated. p50 and p99 are of the slowest rank in each step, so p50 can exceed the mean.
[Benchmarks](../../docs/reference/benchmarks.md) has the method, and [fault-test-logs.md](fault-test-logs.md) the cost of faults.

All machines are virtual, with AMD EPYC processors that they share with other virtual machines. Their speed drifts by up
to 2x within minutes, so only the ratios within one run carry over. The peers are Open MPI 5.0.11 and MPICH 5.0.2.

Figures are of commit `bc6765f`, unless they name another or are marked †. Those marked † are of `9e49c76` or `35ccf2f`;
since then only start-up, recovery and retransmission have changed.

## The whole night

3 billion trades in 20,000 steps, 8 books, without `--output`. Every run gave the sequential replay's digest.

| Where, on 4,096 ranks | Time | Mean step | p99 |
|---|---|---|---|
| 64 machines of 2 cores, one run | 207 s | 10.3 ms | 33 ms |
| The same with 23 faults; 21 recoveries took 36 s in all | 258 s | 12.6 ms | 50 ms |
| One machine of 32 cores, four runs | 22 to 25 s | 1.1 to 1.3 ms | 3.2 to 4.6 ms |

The faults were 9 killed ranks, 2 killed agents, 4 power losses, 4 partitions and 4 pauses. The two pauses of 0.2 s failed
no call.

For scale, the sequential replay of `--verify` takes 47 to 51 s on one core. A generated trade costs about 16 ns, so
this replay measures the scans, and more machines gain only when a step's own work is far larger.

Commit `b37073e` against the first version, commit `5d9715d`, in seconds, alternately on one otherwise idle machine.
Other virtual machines disturbed it: its CPUs waited 18, 6 and 56 s during the runs of `5d9715d`, and 1, 243 and 5 s
during the others. So the ranges overlap in three rows, and the gains are uncertain. On an undisturbed machine the first
row's gain was 1.17x, with the same fault-free code.

| Replay | `5d9715d` | `b37073e` | Gain of the median |
|---|---|---|---|
| The night, 4,096 ranks | 57.0, 28.3, 34.6 | 23.5, 59.6, 24.4 | 1.42x |
| The night, 4,096 ranks on 64 virtual nodes | 67.4, 57.1, 77.1 | 40.2, 67.6, 45.3 | 1.49x |
| A quarter of it, 3,000 ranks on 64 virtual nodes | 10.7, 11.7, 17.4 | 7.2, 21.3, 7.8 | 1.51x |
| A quarter of it, 4,096 ranks, 64 books | 19.8, 18.5, 22.6 | 12.3, 15.3, 13.8 | 1.44x |

On 64 machines there is no measurable gain: `5d9715d` took 12.0, 13.7 and 11.6 ms beside the first row below.

## Short vectors on 64 machines

64 machines of 2 cores, on a tunnelled network with a round trip of 2 ms and an MTU of 60,000. Cells list alternating runs,
in ms a step. The replay is `rankscan replay -n P --nodes 64 ... --steps 400`, with 150,000 trades a step (19,000 at 512
ranks). MPICH runs `mpi_peer` over UCX and TCP; it does not start with 4,096 ranks, so it gets one rank a machine. The raw
pattern is the faster of `pattern_probe`'s radix-8 butterfly and tree.

| Call | rankscan | Reference | Result | Target |
|---|---|---|---|---|
| Replay, 4,096 ranks, 8 books | 13.5, 10.9, 12.2 | MPICH Exscan + Bcast + Barrier: 25.5, 27.1, 20.4 | 1.9, 2.5, 1.7x faster | 3x: missed |
| | | Raw pattern: 9.9, 7.4, 9.3 | 1.37, 1.48, 1.31x the time | 1.25x: missed |
| Replay, 4,096 ranks, 64 books | 13.1, 13.2, 12.5 | MPICH: 28.1, 28.2, 22.1 | 2.1, 2.1, 1.8x faster | 3x: missed |
| | | Raw pattern: 10.3, 10.8, 9.5 | 1.28, 1.22, 1.32x the time | 1.25x: missed |
| Replay, 3,000 ranks, 8 books | 12.6, 14.0, 10.3 | The same MPICH figures | 2.0, 1.9, 2.0x faster | 3x: missed |
| Replay, 3,000 ranks, 64 books | 15.3, 14.4, 11.4 | The same | 1.8, 2.0, 1.9x faster | 3x: missed |
| Blocking with total, 4,096 ranks, 8 elements | 18.5, 25.3, 18.7 | The same | 1.4, 1.1, 1.1x faster | 2x: missed |
| The same, 64 elements | 19.5, 25.4, 20.5 | The same | 1.4, 1.1, 1.1x faster | 2x: missed |
| Replay, 512 ranks, 8 books | 9.6, 9.8 | MPICH Exscan + Bcast, 512 ranks: 37.3, 38.0 | 3.9, 3.9x faster | 4x: missed |
| Replay, 512 ranks, 64 books | 11.6, 11.5 | The same: 48.9, 47.9 | 4.2, 4.1x faster | 4x: met |

- **The floor.** The raw pattern, with one process a machine and no work, is itself only 2.2 to 3.7 times faster than
  MPICH. A blocking call needs it twice, to compute and to confirm. A lane's 32 ranks add about 0.7 ms; the rest of the
  gap is the slowest machine's wake-ups.
- **Counts.** A replay step on 4,096 ranks takes 2 rounds of 7 ports, and under 3p applications on all ranks together.
- **The tail.** At 4,096 ranks and 8 books, p99 was 44, 34 and 37 ms against a p50 of 20, 16 and 19 ms. The raw
  pattern's p99 was 25, 16 and 21 ms. The target, at most twice each of those, was met in one run of three.

## Scale

Machines of one core, 4,096 ranks, 400 steps. Every replay gave the sequential replay's digest.

| Machines | Version | Plan | Start-up | Step, ms | Best raw pattern, ms | Ratio (target 1.5) |
|---|---|---|---|---|---|---|
| 128, MTU 1,500 | `5454a87` | Default: circulant, 3 rounds | 0.5 to 0.7 s | 11.7, 10.9, 11.8 | 9.2, 9.3, 8.8 | 1.27, 1.17, 1.34 |
| 256 | Before 0.1.0 | `--algorithm tree --radix 16`, 3 rounds | 2.1 s | 11.2 | 10.7 | 1.05 |
| 1,000 | Before 0.1.0 | Default: tree, radix 10, 5 rounds | 5.2 s | 16.4 | 15.7 | 1.05 |

No version after 0.1.0 has run on more than 128 machines. On one machine, 4,096 ranks take 3.4, 3.6, 4.2 and 6.6 ms a step
on 16, 64, 256 and 1,000 virtual nodes (one run each), and start within 0.7 s. 16,384 ranks on 64 start in 2.6 s and verify.

## Short vectors on one machine

32 cores: `make benchmark`. Times are in µs, for 8 / 64 elements. A cell is the median of three alternating runs, and
the ranges of the ratios follow in parentheses. Where both MPIs run, the reference is the faster one.

| Call | rankscan | Reference | Result | Target |
|---|---|---|---|---|
| 4,096 ranks, deferred with total | 1,744 / 3,338 | Per-core futex barrier: 1,501 / 1,842 | 1.16x (1.12 to 1.21) / 1.9x (1.8 to 2.0) the time | 1.5x: met / missed |
| 3,000 ranks | 1,122 / 2,359 | 1,021 / 986 | 1.10x (0.64 to 1.27) / 2.2x (2.2 to 3.0) the time | 1.5x: met / missed |
| The night's step, 4,096 ranks, 8 books † | 1,936 | 1,194 | 1.47x (1.38 to 1.63) the time | 2x: met |
| The same, 3,000 ranks † | 940 | 763 | 1.23x (1.16 to 1.42) the time | 2x: met |
| 1,000 ranks, blocking with total † | 278 / 518 | Open MPI Exscan + Bcast: 5,567 / 7,952 | 20x (18 to 23) / 16x (14 to 18) | 10x: met |
| 256 ranks | 55 / 128 | 577 / 827 | 10x (8.5 to 11) / 6.5x (5.8 to 6.6) | |
| 24 ranks, blocking with total | 7.7 / 17.0 | MPICH Exscan + Bcast + Barrier: 24.3 / Open MPI Exscan + Bcast + agree: 45.0 | 3.2x (3.2 to 3.3) / 2.6x (2.4 to 2.8) | 3x: met / missed |
| 24 ranks, blocking exclusive scan | 7.2 / 15.3 | Open MPI Exscan: 11.0 / 25.4 | 1.5x (1.4 to 1.6) / 1.7x (1.6 to 1.7) | 2x: missed |
| 24 ranks over sockets, deferred with total | 56 / 80 | MPICH TCP Exscan + Bcast + Barrier: 224 / 246 | 3.9x (3.4 to 5.2) / 3.2x (2.7 to 3.4) | 3x: met |
| 24 ranks, operator of 10 µs | 42 / 30 | Five applications: 50 | 0.84x / 0.60x the time | 1.25x: met |
| 24 ranks, operator of 100 µs | 326 / 149 | 500 | 0.65x / 0.30x the time | 1.25x: met |

- **64 elements on thousands of ranks** are limited by memory: each core moves 2 MiB a step, and the barrier none.
- **24 ranks.** The two exchanges between cores take 4.5 µs without any library.
- **A costly operator** beats the depth of a tree because each core applies it to one slice of the vector.
- **The tail** misses its target of twice p50 here. At 8 elements p99 was 47 µs against 7.2 at 24 ranks, and 6.4 ms
  against 1.9 at 4,096.
- **Start-up** of 4,096 ranks takes 0.4 to 0.6 s, and a rank has about 0.4 MiB of private memory. †
- **One unrelated busy process** slows a step 1.0x at 24 ranks, 2.6x at 256, 3.2x at 1,000 and 1.9x at 4,096 (the target is
  2x). On 64 virtual nodes it is 7x, because an agent moves ranks only among its own cores. †

## Long vectors

Blocking calls; the reference's time over rankscan's, for the fastest MPI of each cell. The targets are 2x for the scans
and 1x for the reductions, and the misses are bold.

| Where | Size | Exclusive scan | Inclusive scan | Reduce | All-reduce |
|---|---|---|---|---|---|
| 24 ranks on one machine | 1 MiB | 1.01 ms: **1.2x** | 1.03 ms: **1.1x** | 0.68 ms: 3.1x | 0.95 ms: 5.0x |
| | 16 MiB | 23 ms: 4.0x | 21 ms: 3.4x | 17 ms: 3.4x | 22 ms: 4.1x |
| | 64 MiB † | 74 ms: 5.3x | 72 ms: 9.9x | 56 ms: 6.1x | 77 ms: 5.5x |
| 32 machines, a rank each † | 1 MiB | 85 ms: **1.0x** | 80 ms: **1.0x** | 72 ms: **0.5 to 0.8x** | 82 ms: 1.5 to 1.9x |
| | 16 MiB | 0.69, 0.92 s: 4.1, 3.1x | 0.89, 0.86 s: 4.0, 4.2x | 0.58, 0.62 s: 3.1, 2.8x | 0.91, 0.82 s: 4.2, 4.7x |
| | 64 MiB | 2.3 s: 5.9x | 1.8 s: 7.2x | 1.5 s: 3.8x | 2.6 s: 4.7x |

One-machine cells are medians of three alternating runs. On 32 machines 1 MiB ran three times, 16 MiB twice and 64 MiB
once, against MPICH and, up to 16 MiB, Open MPI 4.1. Loops have 1 to 128 calls, fewer for longer vectors.

- **The rows that we lose** are against calls without agreement, whose low ranks never wait, so consecutive calls overlap.
  A longer loop would overlap more at 16 MiB too. Against Exscan + Barrier, 1 MiB on one machine is 6.3x faster.
- **The link** carried 54 MB/s each way while all 32 machines exchanged data. The two-tree sends the vector twice, or once
  for reduce. Scans and all-reduce reach 39 to 57% of that limit at 1 MiB, 68 to 91% at 16 MiB, and all of it at 64 MiB.
  Reduce reaches 27%, 52% and 83%. The target is 60%. †
- **There is no congestion control.** A rate limit that starts during a job got about 40% of that rate with an earlier
  planner, and long calls on slow links need a longer `--timeout`.

## The default plan

In `benchmarks/sweep_plans.py`, the default is within 20% of the fastest forced plan in all 34 cases from 8 bytes to
256 MiB, on one host and on virtual nodes; the worst ratio is 1.18. It is within 10% in 16 of the 18 short-vector rows.
It misses at 64 elements on 256 ranks (1.15) and on 1,000 (1.11), where `--lane-shape sklansky` is faster. †

On 64 machines, single runs against three to five forced plans gave ratios of 1.29 (deferred, 8 elements), 0.90 (64
elements) and 1.16 (blocking). Runs of one plan differed by 40% there, so they neither show nor exclude a miss. †
