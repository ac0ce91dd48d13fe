# An independent check of the replicated output

An independent model tester, who had written none of the code, ran jobs in network namespaces on 7 cores. Other work shared those
cores, with a load average of 40 to 130 on 32. The expected records came from a fault-free run of version 0.3.0.

## Random faults
Replays of 4 million events on 3 to 8 hosts, with up to seven faults of 15 kinds each. After a success, every host with a result had to pass
`records --check-directory`. Then one of those hosts' directories was removed, and all records were compared: from the other hosts with a result,
and from all remaining directories.

| Code | Jobs | Failed |
|---|---|---|
| Before the [fix of an only copy](only-copy-corrupted-after-its-read-back.md) | 150 | 0 |
| After it | 257 | 3 |

The target was 500 jobs without a failure. No job gave a wrong record.

| Failure | Cause |
|---|---|
| Records were missing without one more directory | A host's disk was rolled back 50 ms after the last step was saved. The others exited with 0 and one copy of some ranges. The check's removal was the second loss |
| Records were missing from the hosts with a result | A host with ranks was cut off after the commit, and printed no result. With its intact directory, the check passed |
| No job formed in 96 s | The hang below |

So **status 0 proves two copies at the commit, but only one at the exit.**

## Aimed cases
| Case | Result |
|---|---|
| 200 short jobs with one of 16 faults, in the middle, near the last step, or at the first commit record or last checkpoint: kills, drains, lost disks, and flipped, truncated and removed files and directories | No wrong or missing record. One hang. In 11 of 12 partitions the host that was cut off still waited after the others had succeeded |
| 232 further kills of all hosts, most with one directory erased | No wrong or missing record. Three hangs |
| 25 runs of 0.3.0 (CSV, trade file, shards, generated; shared and local; killed, stopped, finished, one disk lost; another rank count) | All resumed. CSV and binary records were equal, the binary ones also without any one directory |
| Every file of one directory damaged at random, 16 times; of two, 8 times | All records; a refusal. `--check` agreed, and `--check-directory` found the damage |
| Four hosts replaced in turn with only the shards' manifest | Each share was restored |
| One disk full; all full; two of four hosts on one bind mount; clones of one directory | Complete, in the second case after a resume |
| Loops in C, C++ and Python with a lost host; subgroups; `mpiexec` on one machine | Complete without any one directory. A subgroup on one machine is refused |
| sshfs and bindfs: exclusive creation, cached times, closing files; the choice of direct I/O | Fixed |
| A state directory on sshfs, after a remount | Still needs `--force-new-job`: without stable inode numbers, a remount looks like a restored copy |
| One of 8 hosts replaced every 3 s, 256 ranks, 70 s; one run each | It reached the last step after 46 s. But some ranges had lost both copies, and their recomputation ended only after the losses did. With 14 or more other jobs on the same cores it stayed near 16%. Both results were correct |

The order of `fsync` calls held in a review: a block counts after its file and directory are synchronised and it is read from the
device; a checkpoint follows its output, and the last one follows the commit record. This check did not cut real power.

Of the changed and removed tests, one had lost a promise, and is restored. The test of a stop during a recomputation went with
the background repair; `LostDisk.AStopInterruptsARepairAndAResumeCompletesIt` now holds its promise.

## A hang at the start
Five times in these 839 jobs, no job formed, and all hosts printed "still missing: rank R on host H". R was always the first rank of
its host. It happened at a first start, after a restart of all hosts, and after an agent was killed. In one case that was inspected,
that rank was alive and in `poll`. Restarting other hosts did not help, and restarting all did. The symptom is that of
[a bug of the metrics server](../membership/restart-hang.md), which was fixed after these runs. They were not repeated with that fix.
