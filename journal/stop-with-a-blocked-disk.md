# A stop just after a disk had blocked saved no checkpoint

An independent model tester of the operator's tools froze one of three disks and ran `rankscan stop`. The ranks were killed after 25 s
without a checkpoint or a message about it, and `stop` exited with 1: "the job may still run".

## The causes

- A stop evicts failed disks, but not slow ones, and a blocked disk fails only at `--io-timeout`. That is 60 s, and `--grace-period` is 25 s.
- Every agent exited 1 s after the grace period, while the blocked host reported its result only after 3 s. No outcome was agreed.

## The partial fix

The limit of 1 s exists because a signalled launcher kills its agent, so it now applies only after a signal. A host that kills ranks at
the end of the grace period says so. An independent model tester of evictions found that `report_once` dropped this warning after
SIGTERM to the launcher. It is now printed then too.

## An eviction that was reverted

In a stop, an agent reported a failed disk once the same number of file operations had been in progress for two fifths of the grace
period. That saved the checkpoint in the first tester's case. The second tester stalled a disk that five hosts shared, for less than the grace period.
The agents reached the threshold up to one sample apart, so the first ones looked like a minority. Healthy hosts were evicted in 8 of 13 runs,
and 5 of those lost a checkpoint that waiting would have saved.

Restricting the eviction to local directories would not suffice, since the race also occurred when all local disks stalled. The coordinator would
need evidence that the other disks work. A shorter `--io-timeout` during a stop would fail a slow checkpoint whose ranks cannot move.

## What stays open

- A write that blocks for the whole grace period leaves the stop without a new checkpoint.
- So does a read of the input that blocks just before the stop (4 of 4 runs of the second tester). A stop abandons the killed rank after 3 s,
  which ends the job before the [eviction](hung-disk-failed-the-replay.md) at 5 to 8 s. No fix was attempted, and there is no test.

## Tests

`LocalDisks.AStopIsConfirmedAlthoughARankCannotExitAfterTheGracePeriod`, `Signals.AStopBySigtermWarnsIfItKillsRanksAfterTheGracePeriod` and
`KnownIssueBlockedDisk.AHostWhoseFsyncBlocksInAStopIsEvictedAndTheOthersSaveACheckpoint`.
