# A loop's result depends on its partitions, not on its processes

## The problem
A loop had one partition for each rank. With a rounding operator, 3,000 and 4,096 ranks gave different money. A run could resume on another rank
count only if the program promised that this changed nothing, and the night needed 32 processes on each core.

## The decision
**One class, `PartitionRunner`, turns a rank's range of partitions into one in-place `fold` and one in-place `apply`.** Speculation, lanes, verification and recovery
still see one input for each rank and step. With one partition for each rank it calls the program directly, so that case keeps its plans and its bits.

| Program | `fold` of a range | `apply` of a range |
|---|---|---|
| `step`, or in place | Each partition on the same vector | The same |
| Three functions, exact | The product of the inputs | For each partition: `fold` again, `apply` on a copy, state·input |
| Rounding | The range's maximal nodes of the canonical tree | For each partition: the prefix from the nodes so far, carry·prefix, `apply`, append its node |

## Rounding operators
The prefix of partition k is the product of the aligned blocks that the bits of k give. If a range does not begin at a multiple of its length, some of those blocks lie
partly on lower ranks, so a rank needs the lower ranks' nodes, and not only their product.

| Option | Result |
|---|---|
| Treat a range as the plan treats a lane's ranks | Rejected, unbuilt. The plan's ranks own slots in shared memory, which the agent sizes when the epoch forms, before any loop names its count. It needs a vector for each partition and step in flight: 2 GiB for 4,096 partitions of 8 KiB on one rank at a window of 64. A rank without a partition has no place in a topology |
| Round the ranges to aligned blocks | Rejected. With 3 ranks one would have half of the partitions |
| Wrap the operator and the program outside the loop, with a vector of 2·log₂ P nodes | Rejected, unbuilt. Every block would be copied, hashed and encoded whole, 26 times the vector at P = 4,096 |
| **A block holds the maximal nodes of its range** | Chosen. Joining two blocks only combines siblings, so the join is exactly associative, and any plan for an exact operator serves. Like a sparse block it reserves address space, and copies and sends only what it uses. An empty range is an empty block |

A message has the nodes that the canonical plan would send for P ranks in the same layout. A vector too long for any batch takes one call for each level of the tree.

`user_loop --rounding --partitions 128`, on 4 cores of a loaded machine. Each cell is one run; applications are for each partition, step and element.

| Ranks | Cheap: applications | CPU seconds | 1.6 µs: applications | CPU seconds |
|---|---|---|---|---|
| 128, which has no blocks of nodes | 2.95 | 3.8 | 1.95 | 7.5 |
| 4, first version | 3.94 | 3.7 | 3.24 | 11.0 |
| 4, with both changes below | 2.98 | 3.2 | 1.97 | 7.0 |
| 3 | 3.06 | 3.1 | 2.04 | 7.2 |
| 100 | 4.29 | 4.9 | 3.62 | 13.3 |

The first version folded each input again in `apply`, to keep memory independent of the range. The nodes of the steps in flight are now cached, in up to 1 MiB for each of 32 partitions;
beyond that, it still folds again. A state also reuses the previous state's elements where the prefix has not changed. That has no effect on a cheap operator, so the first column shows the cache alone.
The last row is the worst case: each rank multiplies up to seven nodes for the first prefix of one or two partitions.

## Output
Each partition has its own files, as a rank had, so the format is unchanged and every earlier directory resumes. One extent for each rank and step would have needed fewer writes, but
a resume on another rank count would then mix layouts in every run, and readers could not find a partition. A rank keeps 64 files open, and opens any others for each block. Beyond 32
partitions, its blocks shrink.

`allows_other_rank_count` stays. It lets a program that selects its events by its rank change the *partition* count, and released directories have steps in several counts, which the
coverage and the readers must handle anyway. The manifest's identity keeps the name "rank count", because stored ids are hashes of it.

## One function
`step` is the in-place form with uniform parameters, which verification had already made safe for exact operators. A `step` that throws on the identity runs rank after rank, which is right
but slow, so the context has `is_prediction`, and the loop warns.

With a rounding operator, a `step` whose change depends on its state cannot be told from rounding. Comparing which elements it changes was rejected: +x and −x leave the identity
unchanged, and change a state. The manual says so beside the rule.

## Two applications on one host
An unchained lane makes 3 − 2/L applications: its share of the scan, its state and its own copy of the carry. Only jobs of several hosts chained. Letting lane 0 own all steps would give 2 on
average, but serially. Now each lane owns a slice of the batch's steps, as hosts do. On 4 lanes that is 1.94 instead of 2.50.

The planner at first refused that plan for a cheap operator, although forcing it saved about a tenth of the CPU time. It had ignored that an unchained lane also hashes every carry and derives its
parameters. Sparse blocks were chained too, and are not any more: a replay of 4,096 books on 4 lanes took 11.5 and 13.1 CPU seconds instead of 10.1 and 11.1, with twice the system time.

A rank with 32 partitions works as long as a lane of 32 ranks, but nobody advanced its calls meanwhile. It now folds into lane memory, and polls between steps. On 4 cores with a cheap operator, two
runs took 1.16 and 1.43 s instead of 1.88 and 1.90; with a costly one the difference was within the noise.

## Input
A cell that is late makes its rank skip the fold, as a spent budget does, so a slow link causes no timeout. An unreachable one requests a recovery, and the next attempt waits for it, where hosts can join.
The fingerprint is no part of the identity if the program has its own and allows another partition count, because another count needs another set.

## Against release 0.3.0
`user_loop` with 64 matrices on 4 cores of a machine whose load average was near 100, with equal digests. Release 0.3.0 has three functions and only `is_exact`; now it has `step` and no option. The runs
alternated, and the cells are CPU seconds of the whole job. None of this has been measured on a cluster, or on more than 4 cores.

| Ranks | Options | 0.3.0 | Now |
|---|---|---|---|
| 128 | `--operator-cost 1000 --steps 2000` | 23.6, 23.3, 22.6 | 3.3, 3.3, 3.4 |
| 128 | `--operator-cost 10000 --steps 200` | 19.6, 19.7, 19.6 | 2.0, 2.1, 2.2 |
| 128 | `--steps 3000` | 5.2, 5.2, 5.3 | 2.5, 2.6, 2.5 |
| 128 | `--events 0 --operator-cost 1000 --steps 500` | 11.8, 11.8, 11.9 | 1.3, 1.4, 1.3 |
| 128 | `--events 0 --steps 3000` | 5.5, 5.3, 5.6 | 3.0, 3.1, 3.0 |
| 4 | `--steps 50000` | 3.6, 3.6, 4.2 | 3.1, 3.0, 3.1 |
| 4 | `--steps 300000 --elements 8 --events 4` | 3.3, 3.2, 3.0 | 3.1, 3.2, 2.9 |

The first row takes 2.4 to 2.5 on 4 ranks with `--partitions 128`. With `--costly-events`, 300 of its steps take 4.5 to 4.6, because `step` runs twice.
A loop that stores 592 bytes for each of 128 partitions in 10,000 steps made 69,000 system calls on 4 ranks and 89,000 on 128. The ranks' peak resident sizes summed to 330 MB and 1,400 MB.

## What the tests found
The generated programs now check every state against an independent canonical tree. Their first runs timed out in 4 of about 1,100 seeds: a costly call takes a tenth of the timeout, and a
rank made one for each partition. One step of a whole range must fit the timeout, so the generator gives each rank one costly partition.
