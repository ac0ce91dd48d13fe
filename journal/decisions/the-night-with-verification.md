# The runbook's night, with verification

The runbook's command took 282 s on 64 machines, and 171 s with random keys. [Verification](verification-on-the-storing-host.md), [the pack](bytes-of-the-pack.md), [the export](export-beside-the-steps.md) and
[the pause after a loss](age-of-uncopied-output.md) have their own entries. This one has the whole nights and the steps. All clusters here have 64 machines of 2 cores.

## The question for the first cluster
A host needs 4.8 core-seconds for its steps on one machine, but 12.7 among 64 machines, where it also idles for half of the stage. What is the difference, which host do the others wait for, and why?
Emulated hosts have no tunnel, no stolen time and cheap pages, and the scan's cost depends on the 64 endpoints.

**The answer.** Without `--verify`, e79b130a took 36.4 s, and d9b79fb7 39.3 s, or 41.1 s under `perf`. Of a host's 9.2 core-seconds in the steps, 1.3 were the replay's kernel, 0.7 fresh pages, 1.2 the tunnel and the disk's
workers, and the rest was spread evenly. The others waited for four hosts that had the median's work, but 6 to 11.6 of their 24 core-seconds stolen. Those hosts lose little in the parse, where they never sleep.

A night also makes about 70 calls of all ranks outside the steps, and each waits 30 to 100 ms for such a host. So the commit of the events idled for 3 s, that of the output for 2 s, and the export's plan and the closing for 2.5 s.

## The question for the second cluster
The hosts that the others wait for lose half of their time to the hypervisor, but only in stages in which they often sleep. Does an export at idle priority hide in the waiting, or does it
slow those hosts further? Only virtual machines with other tenants have that stolen time.

**The answer** is in [the export's entry](export-beside-the-steps.md). These machines were almost twice as slow as the first: e79b130a took 68.8 and 70.3 s without `--verify`, the second time with an eviction.

## Late cells
On that cluster the steps took 15.9 s in one run and 21 to 24 s in four others. Those had discarded 768 to 3,072 steps, although the replay's parameters are constant. The fast one had discarded none.
Steps are discarded behind a skipped fold, and a rank skips a fold for three reasons:

| Reason | Evidence |
|---|---|
| Its output exceeds 3 MiB in one period | My first guess. A whole window of the busiest rank is 1.7 MiB |
| Its period exceeds 2 s | That also reduces the window to 1, but the run of e79b130a had only 41 batches |
| A cell is 100 ms late | A load counts as slow after 1 ms, and then moves to a thread. These machines stall for longer than 100 ms |

A fold now waits for its cell while the period has time and the epoch has not failed. **The cause is inferred, and not observed.** Stopping a local host for up to 0.9 s at random skipped no fold in eight runs.

## The question for the third cluster
Which of the three reasons discards the batches, and what does the export gain without them? A build that logs each refusal and each late cell ran four nights, one with the old rule.

**The answer.** None of the four had a late cell, a refusal or a discarded step, so the gain of the new rule is not measured. Two other delays showed:

- Two nights paused for lagging copies, for about 1.4 s each time.
- One machine's disk stalled. It held a pack for 20 s without a message. Another night evicted a host for a slow disk, after which `verify` took 14.8 s, because one host reads all events of a neighbor that has left.

## The question for the fourth cluster
What does the runbook's command take with all changes, alternating with e79b130a, and with random keys? The targets name 64 machines, and no change has been timed together with the others.

**The answer.** Seconds of the slowest host, in the order of the runs, after one untimed night of 41.6 s. All hosts had the generator's books, and no run had a recovery. The last three runs of the new code
have the export's file operations at normal priority.

| Night | Runs |
|---|---|
| e79b130a without `--verify`, alternating | 41.2, 40.9, 38.9; 39.8 |
| The runbook's command, c71f7ee4; 6801691c | 42.1, 38.1, 39.3; 38.1, 39.7, 42.0 |
| The same with random keys and a kept column, c71f7ee4 | 72.1, 69.4, 73.8 |

| Target | Result |
|---|---|
| `verify` in 6 s | Met: 1.6 to 2.2 s. It was not run on 3,000 ranks |
| The whole command in 45 s | Met on this cluster. The second and third took 59 to 67 s, where e79b130a took 69 to 70 s without `--verify` |
| 0.85 of e79b130a without `--verify` | **Missed:** 0.98 by the medians |
| Random keys in 1.5 times, without an eviction | **Missed:** 1.8, without one. The baseline had 3.3 |
| 1.2 s without a step after a loss | **Missed:** [2.4 to 2.8 s](age-of-uncopied-output.md) |

The random night first failed, because its files, two copies and export exceed the 8 GiB of a machine's data disk. Its three runs used the root disk, which has no loop device. [Where the time goes](../where-the-time-goes.md) has the tables.

## On one quiet machine
`whole_night.py --files 120 --nodes 8` runs the runbook's command on 8 emulated hosts of 2 cores, with 512 ranks. The runs alternate, and have equal digests.

| | e79b130a | 7b1aa35a |
|---|---|---|
| The whole command, seconds | 33.3, 32.6, 36.0 | 10.5, 11.1, 12.5 |
| `verify` | 23.2, 23.3, 25.3 | 0.5, 0.4, 0.5 |
| `pack`, which now reads its cells back | 1.5, 1.4, 1.6 | 1.8, 1.9, 2.3 |
| The steps and the export | 4.9, 4.6, 5.6 | 5.0, 5.4, 6.1 |
| Bytes sent for a row | 448 | 16 |

These hosts hardly wait for one another, so the export beside the steps gains nothing, and it costs up to 0.8 s together with the states for verification.
