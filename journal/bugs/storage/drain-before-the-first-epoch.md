# A drain before the first epoch, and a drain that blocked a required move

A model tester found both with nights whose trade files are on the hosts' own disks.

## A drain before the first epoch took the only trade files

A host that got SIGTERM about 0.1 s after its start exited with 143 and "has drained", in about 1 of 30 attempts. The job
then waited for that host's files.

The tester suspected a stage without a task list. The logs showed no failed epoch, however: the ranks had moved before the
first one. A release was needed only once a rank had reported `Relocation::kAllowed`. The replay is linked statically, so
it reported that only in its first stage, and the drain deferred the epoch of that stage.

A drain before the first epoch now always lets that epoch begin, and the replay connects with `has_stages`. The test is
`Policy.ADrainBeforeTheFirstEpochKeepsItsRanksInThatEpoch`. The tester's script, with delays of 60 to 170 ms, failed 3 times
in 31 attempts before the fix, and passed 120 attempts after it.

The cost: such a drain waits for the first epoch, and ends with 1 if none forms in three fifths of the grace period.

## A pending drain kept a returned host from getting ranks

One host drained during a stage that needed its files. Another host with files paused, lost its ranks, and returned. The
stage waited for that host and the drain for the stage, so the job stopped after 15 s.

During any drain, hosts made no move request and the coordinator made no move. A required move is now made while a release
is pending, if all current hosts keep ranks. The ranks cannot tell its directive from that of the drain, so
`JobDirective::is_move_required` makes the agents end the epoch. The test is
`DrainJob.AReturnedHostGetsRanksWhileADrainWaitsForTheStage`.
