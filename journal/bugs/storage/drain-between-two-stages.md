# A drain between two stages stopped the job

A model tester saw 3 of 236 nights stop with "only draining hosts have some partitions", in the stages `match` and `pack`. In
one log, the draining host was still in `parse`. About 75 directed attempts did not repeat it.

## Cause

The leaders of `run_on_leaders` leave a stage independently. Their needs counted as known until the next stage began, and their
threads kept running while the ranks exchanged the reports. So the answer to a drain could cancel one leader before it had the
finished stage's set, and another after it had removed the previous one. A draining host without a set counts as having all of
it, and a host that has removed a set accepts no copy. Either way the handover failed.

The window is a few milliseconds for each stage, so directed attempts at a night's few stages miss it. A chain of tiny stages
shows it: 3 of 12 jobs with three drains each stopped.

## Fix

The needs are unknown from the end of a stage on. A leader that has reported known needs does not leave its stage until the ranks
have decided to continue (`StageNeeds::end_stage`). All leaders that answer a drain are then in one stage.

50 of 50 such jobs then finished. The tests are `StageNeeds.*` and `DrainBetweenStages.AllLeadersHandOverTheSameSets`. The second one shows the bug only in
some runs. Without a drain, the cost is one uncontended lock for each stage.
