# Recomputing lost output on all hosts

## Problem
The [first repair](lost-output.md) ran on the lost ranks themselves, after the last step. From disk to disk on 64 machines
(T = 9 s), a host killed halfway cost up to 13 s beyond the recovery, and 210 lost hosts of 1,000 cost 75 s, with "ETA 0:00".

## Roofline
One host of 64, lost halfway, had written 1.5 GB from 0.56 GB of input: T/2 of one host's work. Its ranks move to four hosts,
which then have 1.25 times the load, so the steps alone take 1.125 T.

| Who recomputes | Time at best | Whole job, without the recovery |
|---|---|---|
| All ranks scan again, without writing | About 0.4 T | 1.5 T |
| The lost ranks, on their four hosts, at any time | T/8 | 1.25 T |
| **Chosen: all 126 cores** | T/126, or 24 MB a disk | 1.13 T |

The second row gains nothing from overlapping the steps, because those four hosts are the slowest already. So it stays after the
last step, for programs whose `apply` is bound to its rank. The third row needs an opt-in, and the input of other hosts.

## Design
| Question | Chosen | Rejected |
|---|---|---|
| How to divide | By steps. An in-place `apply` turns one rank's state into the next one's, so a worker neither folds nor scans | By ranks too: a worker in the middle would need a fold of all ranks before it |
| Where to run | A thread with its own functions, so a slow remote read cannot time out a call | Slices between batches: every rank would wait for the slowest read |
| Order in a task | Rank after rank, over up to 4 MiB of states. One input is open at a time | Step after step: 840 open inputs after the loss of 210 hosts |
| Files | One for each worker, with blocks of many ranks | A part file for each rank and worker: 660,000 files in that case. Extents that span ranks: they cannot be combined with a surviving copy of some of those ranks |
| Sending the log | A [broadcast to each lane](#the-cost-of-the-broadcast) on the job's communicator | A subgroup of the workers: it saves the other ranks' copies, but uses new paths, which our 1,000-machine network delays by seconds. Not built |
| A second fault | Cancel, list the files, and plan again | Tracking assigned tasks across epochs |

Nothing about a round is agreed or stored. A worker can only write correct bytes, and the audit before success is the same as before.

## The log
Steps no longer bring a carry to every rank, so the last rank logs its own state like the others. A group for rank 0 then
begins at the last rank, one step earlier. As a side effect any one log suffices for all ranks.

The first version required one log to cover all of a group's steps. A host that leaves and returns has its log in three pieces, so
after k hosts had rebooted in turn, a repair would have run k hosts' ranks. Groups are now formed for each interval of steps.

The log is broadcast, so it holds differences. Bytes for each step and host, with 37 events a rank:

| Books | Vector | Entry | Ranks |
|---|---|---|---|
| 8 | 1,024 | 290 | 512 |
| 64 | 8,192 | 2,100 | 512 |
| 256 | 32,768 | 7,700 | 192 |

A host writes 151,000 bytes of records in such a step. With 512 and 4,096 books the states are sparse, and there is no log.
The codec is not that of the messages, so that the stored format stays fixed when that one changes.

## Measurements
Eight launchers with 64 ranks and two cores each ran 8,000 steps on one machine, with output on a tmpfs. One was killed halfway.
Other jobs kept the load average above 100, so only the comparison counts. Seconds, in three alternating runs:

| Books | Version | After the last step | Recovery | Whole replay |
|---|---|---|---|---|
| 8 | 249f1bc | 0.76, 0.83, 0.63 | 3.92, 3.96, 3.90 | 7.7, 7.9, 6.3 |
| 8 | New | 0.15, 0.17, 0.18 | 3.09, 3.14, 2.98 | 6.1, 6.3, 4.9 |
| 64 | 249f1bc | 1.40, 1.49, 1.61 | 3.93, 3.98, 3.89 | 10.2, 11.1, 12.8 |
| 64 | New | 0.12, 0.13, 0.13 | 3.75, 3.80, 3.61 | 6.3, 7.2, 7.7 |

Without a fault the new version took 2.4 and 2.1 s, of which 0.12 and 0.07 s followed the last step. The last two columns
also include the faster takeover and in-place steps. The recovery includes the broadcast, which is the remaining serial cost:
2 MiB took 57 ms of processor time on a host with 64 ranks, because every rank got a copy.

## On 64 machines
From disk to disk with 8 books, T was 5.6 s. With all workers starting at once, a killed host gave 11.7 s, a drained one 10.1 s, a
full disk 11.4 s and a disk of 30 MiB/s 10.3 s. Two lost hosts gave 14.0 s, and eight 17.9 s.

The roofline above had overlooked the input. For 1.5 s after the recovery most hosts were under 20% busy, and then the job
ran at 3,070 steps a second again. Eight hosts store the lost input, but all workers read the ranks in the same order, so only two
served at a time, and the steps waited for them. Workers now start one after the other, at different steps, so that all eight
serve at once. Leaving out the hosts that took over ranks would save only T/126.

## The cost of the broadcast
On those machines the steps waited 0.7 s for a log of 8 books, and 2.3 s for one of 64 books, which is 9 MB/s. That cost does
not fall with more hosts, and every range of lost hosts adds its own. If 200 scattered hosts of 1,000 are lost at step 80,000,
about 160 logs of 23 MB would take minutes. Two changes followed. Each was timed by itself, as a resume of a finished run
whose directories had been deleted, on one machine with a load average above 100. Seconds, in three alternating runs:

| Change | Job | Before | After |
|---|---|---|---|
| The rank that has a log recomputes its group | 60 hosts of 2 ranks, every second one lost, 20,000 steps, 8 books | 26.5, 29.9, 29.1 | 1.3, 1.6, 1.5 |
| A lane batch replaces `Communicator::broadcast` | 6 hosts of 64 ranks, one lost, a log of 14 MB | 3.2, 3.1, 2.6 | 1.9, 2.0, 2.1 |
| | 60 hosts of 8 ranks, one lost, a log of 8 MB | 6.5, 7.0, 6.3 | 4.6, 4.9, 5.0 |

The plan broadcasts the logs of the longest groups, so that the broadcasts plus the longest remaining group take the least
time. A resumed job has timed nothing, so both costs are fractions of a step. An entry's broadcast counts as a sixth of one
(45 of 280 µs, with 8 books, before the lane batch). A group counts as its members divided by the ranks of a core. One lost host
of 64 is therefore still divided among all cores, and so are up to twelve scattered ones.

Broadcasting on a subgroup from the workers' threads would not hold the steps at all. It was not built, because a cancelled
thread would stay in its call until the timeout, and the placement policy would take that for a broken link.

## Verifying a finished run
A resume reads every inherited file. With 32 such threads on a core, the ranks woke too late for their calls. The threads now
have a lower priority. With two hosts of 64 ranks, two cores and 3 GB each, and `--timeout 400ms`, 249f1bc had 2, 1 and 1
timeouts, and this version had none.

## Disks that fail or are slow
A rank whose local disk fails raises a signal and asks for a recovery. If it still runs afterwards, its host could not be
evicted, and it fails the job. That needs no timeout and no answer from the coordinator.

A disk that hangs only in the final `fsync` leaves no steps from which to estimate a gain. And once the other hosts have
finished, any host that needs two more seconds looks 20 times slower than they do. So the job first waits as long as its steps took,
which is the most that an eviction repeats, and at least 5 s.

At first a rank with a failed disk called `recover()` alone. That commits its deferred batches, which the other ranks saw as a mismatched call.
It now fails the epoch with a `RecoveryRequest`.

In-place steps changed the write queue in two ways. Output waits in memory until its states are verified, two batches later,
because a resume would keep wrong bytes. The largest rank then took 5.3 MB with 8 books. Marking unverified blocks in the file
instead would have changed the format and every reader. And ranks that take turns must not each wait 250 ms for the disk, so they
share that time, and wait only for blocks of an earlier batch.

| Writes throttled to | On | Replay, s | The disk's limit, s | Timeouts |
|---|---|---|---|---|
| 300 MB/s | All three hosts | 4.7 | 4.1 | None |
| 31 MB/s | All three hosts | 10.6 | 10.0 | None |
| 30 MiB/s | One of the eight hosts above, which was evicted | 6.5 | 39 | None |

The output on a drained host is recomputed although it is intact. Leaving it there would save 1/126 of a night, but a host is
usually drained in order to be switched off, and status 0 would then describe output that nobody can read.
