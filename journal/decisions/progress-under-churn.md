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
