# Open: a restart of the agent forgets its ranks' crashes

**Found by** an independent model tester of the operator's tools.

**Symptom.** One killed rank and two killed agents on one host give no quarantine, whereas three of either do.

**Cause.** The membership counts the restarts of an agent, but only the agent's `ConditionTracker` counts the crashes of its ranks.

**No fix was tried.** The count would have to move to `PolicyState`. The third restart of the agent still quarantines the host.

**Test.** `KnownIssueQuarantine.CrashOfARankStillCountsAfterARestartOfItsHost`.
