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
