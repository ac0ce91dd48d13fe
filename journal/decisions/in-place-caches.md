# Cache and TLB misses of in-place turns

## The problem

In its turn, each rank of a lane passes over all blocks of two batches: 4 MiB with 64 books and a window of 512, against 1 MiB
of second-level cache. On 64 machines the night followed the slowest host, which spent 55% of its time in the replay's
kernel, mostly waiting for those blocks.

The roofline is the kernel on a block that stays in the cache. `kernel_benchmark` gives 6 ns for an event's fold and 9 to
10 ns for its record, with 8 or 64 books. A lane has 23 million events a night, so that is 0.37 s.

## Options

Median nanoseconds for an event on 64 ranks and 2 cores, with 2,344 events a step and with start-up. The machine was heavily
loaded: two series of one binary differed by 11%. These rows have user time, and each includes those above it.

| Variant | 8 books | 64 | 512 | 4,096 |
|---|---|---|---|---|
| No prefetching | 41 | 93 | 260 | 451 |
| The kernel looks up and prefetches all maps of its events before it prices them | 42 | 71 | 199 | 347 |
| The loop also prefetches the start of the next step's block | 44 | 65 | 184 | 333 |

Every rank has its own page tables, so it also misses the TLB in every block. Shared memory gets no transparent huge pages by
default, but `MADV_COLLAPSE` works regardless of that setting. In 12 simultaneous runs it lowered the processor time by 10%
with 64 books and by 15% with 512, while a second copy of the reference differed by 1 to 2%. All three were kept.

With them, a night's share takes about 46 ns an event with 8 books, 48 with 64 and 140 with 512, including system time. With 8
and 64 books about 25 ns of that is the kernel. The rest is the start of 64 processes, the leader's blocks, and the turns.

The kernel's prefetch loop later turned out to take a fifth of `replay_events` with 8 books. Its choice of a second address had
compiled to a branch, which every event other than a trade mispredicted, and the step loop prefetches so short a vector anyway.
Without the branch, and without that loop for up to 8 books, four simultaneous pairs of runs took 34.2, 38.7, 29.5 and 34.2 ns
instead of 39.8, 42.3, 32.1 and 37.9. The loop's fixed costs were small in that profile, and were left: 2.8% for applying steps,
2.3% for folding them, and 1.6% for the ranges of events. The kernel had 56%, and the operating system 14%.

With AVX-512 disabled in both builds, the same share takes 0.76 of the processor time of commit 249f1bc, with the same digest.
With one rank, the means of six alternating runs are 0.52 s for both with 8 books and 0.50 s for both with 64, but single runs
differ by up to 25% from them.

## What failed

- A branch-free overflow check of 128-bit products, and additions in assembly, changed nothing: 6.8, 6.9 and 6.7 ns for the
  fold.
- Sparse blocks for 64 books were 40% slower than dense ones, because a lane touches nearly all books anyway.
- Prefetching only the next block's header was within the noise of prefetching its first KiB.
