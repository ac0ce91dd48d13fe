# A stop just after a disk had blocked saved no checkpoint

An independent model tester of the operator's tools froze one of three disks and ran `rankscan stop`. The ranks were killed after 25 s
without a checkpoint or a message about it, and `stop` exited with 1: "the job may still run".

## The causes

- A stop evicts failed disks, but not slow ones, and a blocked disk fails only at `--io-timeout`. That is 60 s, and `--grace-period` is 25 s.
- Every agent exited 1 s after the grace period, while the blocked host reported its result only after 3 s. No outcome was agreed.

## The outcome of the stop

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

## Blocked writes: a snapshot instead of an eviction

No checkpoint can exist while one host's output is not durable. Even the eviction only led to a snapshot, and a snapshot claims no output, so it needs
no decision about any disk. Each directory's writer now stores one by itself if its own `fsync` has ended and the stop still waits for others. It first
waits for 1 s, or for as long as its own `fsync` took, so equally slow disks get no further writes. The stop keeps waiting, and a disk that recovers
gets its checkpoint. A stop also ends the pause for a disk that is behind, in which the ranks had never seen the request.

| The second tester's case, one run each | Result |
|---|---|
| One of three disks stays frozen; `rankscan stop`, or SIGTERM to all launchers | Snapshots on the other two, and the resume saves a checkpoint |
| It thaws after 13 s | Those snapshots, then a checkpoint |
| A shared disk stalls for 11 or 21 s, or all five local ones for 13 s | A checkpoint, without snapshot or eviction |

## Blocked reads

A read of the input that blocked just before the stop left nothing either (4 of 4 runs of the second tester). The stop abandoned the killed rank after 3 s,
which ended the job before the [eviction](../storage/hung-disk-failed-the-replay.md) at 5 to 8 s. A stop that can still recover now reports the failed disk at those 3 s
instead. The usual 8 s would not fit: with the timeout and `--kill-after` they make 20 s, and a stop gives a recovery 18.75 s. The tester's case
now writes snapshots after 15 s (2 of 2).

After SIGTERM to all launchers that stop still stored nothing new, and took 22 s, because a draining host got no ranks. A failed `fsync` had the same effect.
A draining host stays until the end of a stop, so the eviction of a failed disk now gives it ranks if it finds no other placement.
The takeover of a lost host does not, since that host may only have exited first.

## Limits and cost

- Nothing can be stored if the disks of all directories stay blocked.
- A disk that is over twice as slow as another one can cause a needless snapshot.

## Tests

In `LocalDisks`: `AStopWritesSnapshotsWhileAnFsyncBlocks`, `SigtermToAllLaunchersWritesSnapshotsWhileTheJobWaitsForAWrite`,
`AStopEvictsAHostWhoseKilledRankCannotExit` and `AStopIsConfirmedAlthoughARankCannotExitAfterTheGracePeriod`. The second first passed without the change to the pause,
because its signal came too early. `SigtermToAllLaunchersEvictsAHostWhoseKilledRankCannotExit` and `SigtermToAllLaunchersEvictsAHostWhoseFsyncFails` cover the draining hosts.
Also `Signals.AStopBySigtermWarnsIfItKillsRanksAfterTheGracePeriod`.
