# An open call group survived recover()

**Found by** an independent model tester who checked recorded histories.

**Symptom.** A blocking call between `begin_group()` and `end_group()` threw because a rank was killed. Under `run_with_recovery` the rerun
failed with the permanent `kMismatch`.

**Cause.** The survivors still counted the open group, and fused the calls of the rerun. The restarted rank did not.

**Fix.** `recover()` ends all open groups. Setting the count to zero was my first version, but a guard object that calls `end_group()` in its
destructor after the recovery would then have thrown. Each group that `recover()` has ended may therefore still be ended once. No cost.

**Test.** `Requests.RecoverEndsTheGroupsThatAFailureLeftOpen` fails in all five layouts without the fix.

**A mistake in the fix.** An independent tester of it opened the group around `run_with_recovery`. There the restarted rank has the group and the
survivors had lost it, with the same `kMismatch`. A retry now restores the groups that were open at its entry. Test: `RequestGroups.ARetryKeepsTheGroupThatEnclosesIt`.
