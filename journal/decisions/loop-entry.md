# A loop is entered, re-entered and committed in few calls

## The problem
A call of 4,096 ranks on 64 machines takes 15 to 55 ms. A recovery made 43 of them before its first step, of a budget of 1.2 s for the whole failover. Every rank also gathered the committed range of
every other rank.

## The decision
| Calls of all ranks | Before | After |
|---|---|---|
| First entry of a replay with output | about 26 | 9 or 10 |
| Re-entry | 43 | 13 or 14 |
| Final commit | about 34 | 15 |

- A gather of bytes is one call. It also carries maxima, so flags and the wait for a background task need no call of their own.
- The ranges of a commit record reach only the ranks that write it. The lists that remain on each rank have one entry for each host.
- A short carry travels with the offer of its snapshot. A long one is encoded, and only lane leaders decode it. An initial carry that is equal on all ranks is not sent.
- A rank ends its turn once the epoch has failed, instead of finishing its batch.

With 6 hosts on 4 loaded cores, the re-entry took 336 ms instead of 511. Without lost output, a recovery repeats one window, which holds at most 0.6 s of work.

## The copies of the output must keep up
On 64 machines, a killed host still stopped the steps for 8.5 s. The loop went back from step 9,106 to its start, because that host had hardly sent any output. Each scan of its 64 files found
more than the previous one, and a recovery returns to the partition that is furthest behind.

**All ranks now pause while a scan of new output has lasted more than 1 s.** The commit waits for the copies anyway. 4 hosts on 4 loaded cores, with disks of 35 MB/s and a kill after 5 s:

| Seconds | Without the pause | With it |
|---|---|---|
| The steps and their commit, without a fault (one run) | 7.8 | 8.1 |
| From the last step before the kill to the first new one | 3.0, 2.6 | 1.7, 1.6 |
| The steps and their commit, with the kill | 12.6, 12.2 | 12.5, 12.4 |

- A scan that restores earlier copies causes no pause. It would stop a failover for as long as the lost host's whole output takes.
- A pause ends after 2 s. The first version had no such limit, and a job with one very slow disk then neither advanced nor evicted that host.
- A local wait of the sending host was rejected, unbuilt. That host would be taken for a slow one if its partner's disk is slow.

## What remains
- On the 64 machines, before the pause and the four batches of [the work limit](stalled-hosts.md#wrong-guesses), a kill stopped the steps for 4.2 s: 0.4 s until the new epoch, 1.6 s until the first
  step, and 2.2 s to repeat 2,816 steps. No trace shows which part of the 1.6 s is the loop's calls, and which the start of the new ranks.
- With 65,536 books, the re-entry takes about 0.8 s, most of it for the start of the new ranks.
- Deferred commits for the calls of the output store were rejected, unbuilt. Each of those calls decides what the next one does to the disk.
