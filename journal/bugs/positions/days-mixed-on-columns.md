# Two days are mixed on column subgroups after a program's own recover()

**Found by** an independent model tester of restarts. **Open.**

**Symptom.** A wholly restarted subgroup repeated day 1 instead of omitting it. The program split the job into columns, and summed that result with the others' day 2.

**Cause.** [The check](order-of-subgroup-loops.md) precedes the job's calls other than `split`, and ends a `run_with_recovery`. This program has neither.

**Not tried.** A `split` [can compute the verdict](../calls/barrier-of-run-with-recovery.md), but here it would find no conflict: a `split` orders two loops only as the last call of a block. If every `split` ordered them, a valid
retry of a loop on rows and a loop on columns would look like two days whenever the survivors reuse their first result.

[A valid program makes the same calls](counting-subgroup-loops.md), so no rule can refuse only this one.

**Test.** `KnownIssueSubgroupLoopOrder.RefusesARepetitionWithOwnRecoveryAndOnlySplitsOfTheJob`.
