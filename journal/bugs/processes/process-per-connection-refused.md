# A rank with one process for each connection counted as restarted

**Found by** an independent model tester of retries.

**Symptom.** Rank 0 used one process a day, and the others connected twice. Without any fault, day 1's first call gave `kRankFailed`.

**Cause.** [Every new process counts as restarted](retry-between-two-connections.md) until its first epoch.

**Fix.** A process whose predecessor has [exited with 0](runs-and-exit-statuses.md) does not. Before Linux 6.15 the agent sees the same as for a retry after a kill
between the days, and the call still fails.

**Test.** `ScriptExitStatus.OneRankMayUseAProcessForEachConnection`.
