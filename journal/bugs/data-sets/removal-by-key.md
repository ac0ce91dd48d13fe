# Removals that took another call's set

Model testers found these. The cause and the fix are in [the decision](../../decisions/origin-of-a-data-set.md). All tests are in `DataSetOrigin`.

| Bug | How it showed | Test |
|---|---|---|
| C10 | `resume` without an identity removed the committed set before its first task, and the tasks then failed. So did `replaces_other_set` | `AReplacementThatFailsKeepsTheEarlierSet`, and `RemovalSweep` |
| L2 | A restarted rank repeated the `remove()` of pass 1, and removed the set of pass 2, with status 0 | `ARestartedRankRemovesOnlyTheSetOfItsHandle` |
| L17 | A stopped job removed the set that a concurrent job had committed | `AStoppedJobRemovesOnlyItsOwnFiles` |
| L7 | A subgroup removed the job's open temporary set, which has no record. Another job did the same | `SubgroupsKeepTheOpenTemporarySetOfTheJob`, `AnotherJobRemovesUncommittedFilesOnlyOnceTheirWriterHasEnded` |
| New | A host missed a `remove()`, or its disk stalled for 2 s, and the next day's call refused what remained | `WhatRemainsOfASetThatTheJobHasRemovedIsAbsent` |
| New | A process that exited ended its last removal. It now waits for it, up to the I/O timeout | `AProcessFinishesASlowRemovalBeforeItExits` |
| New | After all ranks had restarted on day 1, day 0 refused the set of day 1 | `AJobWhoseRanksHaveAllRestartedAcceptsItsLaterSet` |

Reading the code showed three more, which were not reproduced first:

- A restoration replaced the record of another set with the same key. Both now stay.
- The builder called itself committed before any record was durable, so a later attempt did not wait for the machines that the copies need. Only a
  stored record counts now.
- That flag also kept a stop from removing the files, but one leader could publish the record before another had set it. A leader now keeps its files
  from the time that it has all results. The sweep's stop on three hosts passes through these points, but no test forces that order.
