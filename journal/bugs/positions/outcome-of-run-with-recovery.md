# `run_with_recovery` had mixed outcomes, no bound, and needless mismatches (H5, H2, H4)

**Found by** a model tester.

## H5: success beside an exception
**Symptom.** One rank threw after the attempt's last call. The others got `kOk`, and the launcher exited with 0.

**Cause.** No call followed the attempt. **Fix.** [A final exchange](../../decisions/unknown-positions.md#the-end-of-run_with_recovery), which costs one all-reduce.

## H2: attempts without end
**Symptom.** Without marks, or if `restore_mark` was the call that failed, it never gave up. Neither did it for `RecoveryRequest`.

**Cause.** Only a successful `restore_mark` updated the count.

**Fix.** The block counts failures itself. One at a mark and call that is new to the block is progress, so failures that alternate between two calls
are bounded too. Without marks it counts the calls of the attempt, because the total grows even if each attempt repeats the same calls.

## H4: a request became a permanent mismatch
**Symptom.** `RecoveryRequest` inside a call group, or beside a subgroup's deferred call, failed the job.

**Cause.** Unwinding sends the partial group, or a commit barrier. Only the latter was resolved, and only on the recovering communicator.

**Fix.** Both mismatches carry `kDeferredWait`, also through `fail_call`. The ranks then recover and ask whether any of them has another error.

**Wrong first version.** The ranks that had got the subgroup's mismatch raised it again after the recovery.

**Tests.** `RunWithRecovery.*`, `EndlessFailures` and `PositionSweep`.

## A stage's error that only some ranks rethrow
**Symptom.** The rank that rethrew it got the error, and the others `kOk`. The ends of different blocks then paired.

**Cause.** A loop's error counted as agreed, so that rank left without the final exchange.

**Fix.** It takes part in the exchange, and offers the loop's number. All ranks return that loop's error. `fail_call` would have changed the status, and
failed a communicator that stays usable after a stage's error.

**Test.** `RunWithRecovery.AStageErrorFailsAllRanksIfAnyRankRethrowsIt`.

## A kill after `declare_job_complete()`
**Symptom.** The survivors got `kUnavailable`, where release 0.4.0 gave `kOk`.

**Cause.** The final exchange needed a recovery, which cannot follow the declaration.

**Fix.** The agent refuses that recovery with the cause `kJobComplete`, which ends the block on each rank whose attempt has returned. A flag in the
declaring process would not have reached the other ranks.

**Test.** `RunWithRecovery.AKillAfterTheDeclarationOfCompletionFailsNoSurvivor`.

## A subgroup's block inside the job's
**Symptom.** A host's pause failed the job permanently, where release 0.4.0 waited.

**Cause.** A subgroup's `recover()` now gives up on a silent host with `kUnavailable`. Only loops converted that to a transient failure.

**Fix.** Loops and blocks share `resolve_subgroup_failure`.

**Test.** `RunWithRecovery.TheJobsBlockRecoversIfASubgroupsBlockLosesAMember`.
