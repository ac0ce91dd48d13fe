# A stop just after a disk had blocked saved no checkpoint

An independent model tester of the operator's tools froze one of three disks and ran `rankscan stop`. The ranks were killed after 25 s
without a checkpoint or a message about it, and `stop` exited with 1: "the job may still run".

## The causes

- A stop evicts failed disks, but not slow ones, and a blocked disk fails only at `--io-timeout`. That is 60 s, and `--grace-period` is 25 s.
- Every agent exited 1 s after the grace period, while the blocked host reported its result only after 3 s. No outcome was agreed.

## The fix

In a stop, an agent reports a failed disk once the same number of file operations has been in progress for two fifths of the grace
period, and at least 5 s. The coordinator's eviction now fails the epoch in a stop too. A shorter `--io-timeout` during a stop was the first
idea. It would fail a slow checkpoint whose ranks cannot move, whereas the report has no effect then.

The limit of 1 s exists because a signalled launcher kills its agent, so it now applies only after a signal. A host that kills ranks at
the end of the grace period says so.

**Cost.** A minority of disks that need over 10 s for the checkpoint is evicted, and the stop counts their output as lost. With a grace
period below about 7 s there is no time for an eviction.

## Tests

`LocalDisks.AHostWhoseFsyncBlocksInAStopIsEvictedAndTheOthersSaveACheckpoint` and
`LocalDisks.AStopIsConfirmedAlthoughARankCannotExitAfterTheGracePeriod`. In the tester's case `stop` now exits with 0, and the checkpoint
is saved after 10 s.
