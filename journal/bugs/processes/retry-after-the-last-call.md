# A script's retry joined the others' next run

**Found by** an independent model tester of restarts.

**Symptom.** The script ran `program || program` for each value of `DAY`. A rank was killed after its last call of day 0, and its retry contributed
day 0 to the others' day 1.

**Cause.** Every rank connects with its second process, as in a job without a fault. Arguments for each day did not help, contrary to the manual: they looked like
arguments for each rank.

**Fix.** The agent [learns the exit status](runs-and-exit-statuses.md), so a retry no longer counts as a run. The first conclusion, that only the script can know it,
holds only before Linux 6.15.

**Tests.** `ScriptExitStatus.ARetryAfterTheLastCallJoinsNoSecondRun` and `.ARetryWithOtherArgumentsAfterAKillJoinsNoSecondRun`.
