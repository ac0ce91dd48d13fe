# Progress while hosts are replaced every 3 s

## The problem
One of 8 hosts is replaced every 3 s with an empty disk. Jobs of 12 s and of a minute should finish within 2.5 times that. Before this work they made no net progress.

All figures are from `failover.py --case churn --nodes 8 --cores 1 --ranks 64`, on 4 cores of a machine with a load of 30 to 250. Host 0 is never replaced, and a replacement has its delivered files.

## What stopped progress
| Find | Change | Effect |
|---|---|---|
| A loss took 2 s to notice, or 1 s if the replacement arrived first. Four replaced hosts were then quarantined for crash loops | Suspicion, and a takeover at once. A replacement now arrives as a spare, and counts no crash | A night of about 10 s went from 4.2 times to 2.2 and 2.6 times |
| Each returned host got its ranks back, which flushed the output for up to a second. The next loss undid that, and found no spare | After two losses within 10 s, nothing moves back until 4 s pass without one | Not timed by itself |
| Ten losses during the export failed the job, as ten timeouts without progress | Timeouts count only while the hosts stay the same | Not timed by itself |
| Copying a lost host's output took longer than 3 s, so the next loss took both copies. Such a gap spans most steps, and its repair is a further pass of the loop | The steps pause while the copies lag | Not enough for a long job; see below |

## Results
| Job | Without a fault | Under churn | Ratio |
|---|---|---|---|
| 20 million generated events, 300,000 steps; three runs | 10.6 to 11.6 s | 20.3 to 23.3 s | 1.75, 1.97, 2.20 |
| A night from 19 million rows to an export; two runs | 8.8 and 9.1 s | | 1.5 and 1.7 |
| 60 million generated events, 1,500,000 steps; one run | 41 s | Not finished after 220 s | Above 5 |

**The target for the long job is missed.** It reached 97% of its steps after 141 s, and three times lost both copies of older output on the way. A loss destroys a quarter of the stored bytes, here
up to about 1.7 GB, and restoring them needs more than 3 s on these cores. With two copies, a job whose restoration takes longer than the interval between losses cannot hold its output. It would need a third
copy, fewer bytes, or a repair that recomputes one partition from stored states without a pass of all ranks. None of these was built.

The export has the same limit: its files have one copy, and after each loss it first waits for the output's copies. In an earlier run an export of 5 s never had more than 43% of its files, during ten losses.

## Restoring copies first
The pause for lagging copies was off during a restoration, so the steps competed with it, and so did the read-back of the copies that had just arrived. The long job now finishes. These runs had three cores, which
other work also used, at a load of 60 to 150. Without a fault the job took 51 s there. Each row is one run.

| Version | Steps after 100 s, of 1,500,000 | Both copies of some output lost | End |
|---|---|---|---|
| d9b79fb7 | 886,000, with gaps | After 54 s | Ended after 100 s |
| The steps wait for the restoration, and sends precede read-backs | 845,000 | After 234 s | Ended after 240 s, at 1,411,000 steps |
| Also a cheaper path for short extents | 750,000, under more load | Never | 283 s and 94 replacements, with the right digest |
| Also fewer calls during the wait | 756,000 | Never | 273 s and 90 replacements, with the right digest |

The path for short extents saves about a tenth: a resume that restores 350 MB took 1.26 to 1.54 s of user time instead of 1.39 to 2.00 s.

The last two runs had no new step for 44 and 20 s, while a restoration took longer than the interval. Host 0 is never replaced, so it gradually gets a copy of everything, and then sends each lost host's share from
its one core. That protects the output in this benchmark, and limits the speed.

A night from 16 million rows, whose events must be restored too, finished in 35 s with 11 replacements and the right books. With 200,000 steps instead of 50,000 it takes 37 s without a fault. Under churn it had saved 80% of them,
without a gap, when it was stopped after about 110 s.

| When the steps wait | Verdict |
|---|---|
| After every loss | A single loss would stop a large job for its whole restoration, although a second loss costs only a recomputation. It also adds about 0.7 s to the night's failover, for the input alone |
| Through the signals of the batches | The steps of a window would run first, and the senders would look slow to the eviction policy |
| **Before the first step, if the failure has followed another within 60 s, or has interrupted a restoration** | Chosen. All ranks sleep alike. The wait covers data sets too, and ends at a stop, at a drain, or after 2 s without a transfer |

Test: `Restoration.AfterASecondFailureTheCopiesOfInputAndOutputPrecedeTheNextStep`.

## One bound on attempts without net progress
The counts of timeouts start again whenever the hosts change or a rank dies, so churn never ended a job. The entry of every loop and stage now counts all attempts since the stored steps, or the finished tasks of a stage, last exceeded
their earlier maximum. After 50 it fails the job on all ranks. Stages in `on_finish` count for their loop, so an export that advances is not ended.

Under churn no process lives for 50 attempts, so the ranks agree on the greatest count in the exchange of their positions, which costs no call. A new process takes any value for a new maximum, and resets only its own count.
The oldest process therefore decides. Agreeing on the maxima instead would need one for each stage.

The bound of ten timeouts stays, because it names a more useful cause. About 14 attempts passed without progress in one run above, which then finished, so ten would be too few here. Tests: `NetProgress.*`.
