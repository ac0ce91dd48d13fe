# The night on the step loop

Seconds for 20,000 steps of 150,000 generated events, from `benchmarks/night.py`. Lists are alternating runs, and ratios are of
medians. Lockstep and sequential cases ran 200 to 1,000 steps, and the other slow cases up to 8,000, and are scaled. Such a
lockstep run includes the planner's trials of other plans. Every default night had the digest `d61f836dbc6e0fa3`.
[step-loop.md](step-loop.md) explains why the position limit is the best case of prediction, and feedback the worst.

## 64 machines of 2 cores, 4,096 ranks
The manual's table is of commit 94ef1e5. Against the targets:

| Case | Runs | Result | Target |
|---|---|---|---|
| `--window 1` | 223.5, 218.4, 224.4 | 11.2 ms a step: 1.75x the raw star (6.37 ms, one run), 1.48x the butterfly; p99 2.8x the star's | 1.15x and 1.5x: **missed** |
| Default | 3.18, 3.46, 3.02 | 70x; 19x the sequential replay (61.4, 55.5, 63.6) | 40x and 8x: met |
| Batched MPICH | 4.23, 3.28, 4.51 | 1.33x, 0.95x, 1.49x | 2x: **missed** |
| Position limit: 1%, 10%, every step | 4.57, 5.03, 4.87; 6.51, 7.29, 6.51; 16.7, 18.6, 15.9 | 46x, 34x, 13x | Met |
| Feedback: lockstep, 1%, 10%, every step | 230, 238, 237; 11.4, 11.7, 11.0; 60.1, 54.3, 57.6; 233, 255, 240 | 21x, 4.1x, 1.01x the time | 5x at 10%: **missed** |
| 64 books: lockstep, default | 261, 259, 259; 21.1, 21.9, 19.1 | 12x | 10x: met |
| Disk to disk; the slowest `dd` | 12.97, 7.69, 6.89; 5.04, 7.84, 5.53 | 2.57x, 0.98x, 1.25x | 1.25x: **missed by the first run**, as on the earlier cluster |
| The same, with one host stopped for good halfway and its output ignored | 14.51, 14.14 | 1.89x and 1.84x the median; in the second, the survivors' records had the checksums of a run without faults | 1.75x: **missed**. 4.4 s are the timeout and the takeover |
| 20 faults | 12.99, 12.33, 12.33 | 13 recoveries each, which took 8.9, 8.1 and 8.5 s | |

One run with 3,000 ranks on this cluster took 238 s in lockstep and 3.04 s by default.

## 64 machines of 2 cores, 3,000 ranks
Virtual machines on a tunnelled network, whose speed varies between runs.

| Case | Seconds | Ratio | Target |
|---|---|---|---|
| Commit 5d9715d | 298, 275, 307 | | |
| Commit 04fb530 | 286, 248, 273 | | |
| `--window 1` | 275, 314, 280 | | |
| **Default** | **3.79, 3.38, 3.16** | 83x lockstep | 40x: met |
| Sequential | 52, 50, 61 | The default is 15x | 8x: met |
| Position limit, 1.1% of the steps change | 4.42, 4.71, 4.38 | 63x | 20x: met |
| 10.2% | 6.66, 5.84, 5.80 | 48x | 5x: met |
| 99.4% | 36, 30, 16 | 9x | 1.1x the time: met |
| 64 books, `--window 1` | 316, 287, 279 | | |
| 64 books | 28.5, 19.9, 19.9 | 14x | 10x: met |
| Feedback, lockstep | 315, 261, 263 | | |
| Feedback, 0.7% change | 13.7, 12.9, 14.1 | 19x | 20x: **missed** |
| 10.3% | 68, 68, 75 | 3.9x | 5x: **missed** |
| Every step | 267, 273, 285 | 1.03x the time | 1.1x: met |

With 4,096 ranks on the same machines the night took 3.52, 3.34 and 4.00 s. Batched MPICH, with one rank a machine, no trades
and 512 steps in a batch, took 5.04 s with a barrier for agreement and 4.35 s without (one run each). That is 1.4x, and the
target of 2x is **missed**. A trace shows 0.27 s until the window is full, and then 39 ms for each batch of 256 steps. An
earlier run with only 128 ranks took 2.56 s against 3.88 s, so 4,096 processes cost about a third, and the target of 2.5 s is
no more than the trades and the network take without them.

With feedback at 10%, a batch validates 4.5 steps, where a fixed window of 16 would validate 8. The search spends many batches
at smaller windows. Letting its measurements expire after 4 intervals instead of 32 gained nothing on a jittery link (4.0, 3.9,
4.2 s against 4.0, 3.9, 3.9), and was 1.39x off the optimum in one modelled case, so it was dropped.

## One machine of 32 cores, 64 virtual nodes, a 1 ms link
This processor had no AVX-512.

| Case | 4,096 ranks | 3,000 ranks | Ratio | Target |
|---|---|---|---|---|
| Commit 04fb530 | 130, 101, 85 | 105, 85, 75 | | |
| `--window 1` | 159, 132, 117 | 105, 96, 92 | **1.3x and 1.13x the time of 04fb530** | |
| **Default** | **10.6, 10.7, 10.3** | **9.2, 9.0, 8.8** | 12.5x and 10.7x lockstep; 9.5x 04fb530 | 15x: **missed** |
| Sequential | 47.8, 47.3, 47.9 | | The default is 4.5x and 5.3x | 6x: **missed** |
| Feedback, lockstep | 124, 133, 126 | | | |
| Feedback, 0.7% change | 18.1, 17.5, 18.8 | | 7.0x | 8x: **missed** |
| 10% | 48, 49, 52 | | 2.6x | 3x: **missed** |
| Every step (200 steps, 18% of them in probes) | 154, 141, 143 | | 1.14x the time | 1.1x: **missed** |

The other rows are from an earlier series at 4,096 ranks, on a busier host, most of all in its third run. Its lockstep had a
waiting policy that was later removed, so its own ratios flatter. The last column uses the 132 s above instead.

| Case | Seconds | In that series | Against 132 s | Target |
|---|---|---|---|---|
| `--window 1` | 185, 178, 386 | | | |
| Default | 13.6, 11.2, 15.0 | 13.6x | | |
| Position limit, 1.1% | 17.1, 15.0, 21.1 | 10.8x | 7.7x | 8x |
| 10.2% | 21.0, 19.2, 30.3 | 8.8x | 6.3x | 3x |
| 99.6% | 32, 40, 47 | 4.7x | 3.3x | 1.1x the time |
| 64 books, `--window 1` | 270, 342, 627 | | | |
| 64 books | 50, 50, 89 | 6.8x | | 4x |

**The limit is the processor.** A core runs 2.56 million rank-steps, so 10.6 s is 4.1 µs for each, and the target of 8 s needs
3.1. A profile on a processor with AVX-512 gave 0.9 µs to the events (generation, fold, replay and hash) and 0.8 µs to four
operator applications with their cache misses. Those alone are a roofline of 4.3 s. The loop's bookkeeping took about 0.25 µs,
and the rest is spread over context switches, page faults and the emulated network.

**Lockstep is slower than before when 128 ranks share a core.** Without virtual nodes it took 49 and 55 s against 43 and 32.
On one core with 128 ranks, over 50 paired runs, a step took 1.85x as long, and `rankscan bench`, which does not use the loop,
1.22x. The number of context switches is the same. The cause is the [working set](working-set.md): each rank now touches a
carry, its successor and a state (48 cache lines), and the vectorized kernel's buffers (about 60). On 64 machines the difference
is within the noise.

## Each change by itself
At 4,096 ranks unless stated. Each row is from one series.

| Change | Where | Without | With |
|---|---|---|---|
| Speculation and fusion: a window of 64, one batch in flight | One machine | 147, 132, 201 | 13.0, 12.6, 13.3 |
| A window of up to 512 instead of 128 | One machine | 12.0, 12.0, 11.5 | 10.9, 10.6, 11.2 |
| Two batches in flight instead of one | One machine | 11.6, 11.9, 11.3 | 10.9, 10.6, 11.2 |
| | 64 machines | 3.83, 3.73, 3.78 | 3.52, 3.34, 4.00 |
| Prefetching the next step's prefix: no visible gain | One machine | 11.2, 11.3, 10.6 | 10.9, 10.6, 11.2 |
| Lockstep sends step s + 1 before it applies step s: no visible gain | One machine | 133, 109, 135 | 127, 122, 140 |
| | 64 machines, 3,000 ranks | 294, 295, 276 | 275, 314, 280 |
| Lockstep: contiguous code and a one-element identity | One core; time over 04fb530's | 1.74 | 1.65 |
| Lockstep: prefetching the loop's state | The same | 1.65 | 1.62 |
| Rejected: four batches in flight | 64 machines | 3.52, 3.34, 4.00 | 4.02, 3.23, 3.76 |
| Rejected: a window of 1,024, for twice the memory | 64 machines | The same | 3.92, 3.31, 3.37 |
| Rejected: growing the window 8-fold, which risks a timeout | 64 machines | The same | 3.46, 3.24, 3.47 |
| Rejected: kernel blocks of 16 events, 10 to 19% slower with warm caches | One core; time over 04fb530's | 1.85 | 1.74 |

Sending before applying stays for programs whose `apply` is long; the replay's takes about 1 µs. Scanning in place was not timed
against the copying calls of commit 1f1044a. Discarding only mispredicted steps was not timed against discarding all later
ones; the feedback rows, in which nothing can be kept, stand in for that.

## Faults and memory
Three ranks killed in one night on one machine cost 0.71, 0.61 and 0.61 s each in three runs, within the target of 1 s, and a
200 ms pause in the same runs caused no recovery. On a machine that other work had slowed about 1.5-fold, a kill cost 1.85 s, and
1.43 s once a snapshot no longer waited for its batch's commit (one run each).

At a window of 512 an ordinary rank has 0.65 MiB of private memory, against 0.42 to 0.50 in 04fb530, and 0.53 MiB of shared
slots. If every step is mispredicted it has 1.77 MiB private, which is 1.9 MiB more in all, against a limit of 2. Rank 0 needs
0.55 MiB more than the others for its identity prefixes, and so exceeds the limit in that case.
