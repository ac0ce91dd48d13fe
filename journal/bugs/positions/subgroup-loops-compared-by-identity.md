# Subgroup loops were compared by their identities alone

**Found by** an independent model tester of restarts.

**Symptom.** Two days had one identity and different step counts. A restarted subgroup repeated day 1, and the job succeeded with mixed days.
Conversely, a pipeline whose second stage used the first stage's earlier identities was refused, although it omitted finished days.

**Cause.** The [second version of the check](restarted-subgroup-repeats-a-day.md#the-second-version) replaced the configuration's hash by the
identity's.

**Fix.** The configuration, which includes the identity, counts again. The identity alone counts only for a rank that was lost before it published its
first block. Dropping it there too would mix days if each subgroup has its own settings.

**Cost.** If such subgroups repeat a later block than the first, that is missed again. The pipeline is still refused after a restart directly behind
its first block, because the survivors see exactly a repeated day. So is one whose stages have equal settings and identities.

**Tests.** `RestartedSubgroup.IsRefusedIfDaysWithOneIdentityHaveDifferentSettings` and `.MayUseAnEarlierIdentityOfAnotherPipelineStage`.
`KnownIssueRestartedSubgroup.MayUseAnIdentityOfAnotherPipelineStageAfterItsFirstDay` shows the remaining refusal.
