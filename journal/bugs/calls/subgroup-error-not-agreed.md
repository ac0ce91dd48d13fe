# run_with_recovery returned a subgroup's error on its ranks alone

**Found by** an independent model tester who followed the manual's scheme for loops on a subgroup.

**Symptom.** `apply` threw in one of two subgroups. Its ranks returned `kOperatorFailed`, and the others `kUnavailable`. If the program then made a barrier,
that paired with the one inside `attempt`, and the other subgroup returned success.

**Cause.** Every `Error` was taken for an agreed failure of the communicator, although it can come from another communicator or a local check.

**Fix.** A permanent `Error` is passed to `fail_call`. If the communicator has that failure already, nothing changes. Otherwise all ranks get it, as
`kInvalidArgument` with its message, like any other exception.

My first version did that for every permanent error. But a step loop agrees on its error without failing the communicator, so `kOperatorFailed` would have become
`kInvalidArgument`. I considered letting `fail_call` keep that code, which would change three other callers. Instead, an error that is in the communicator's log of
loops is known to be agreed. The step loop itself uses the inner function, since its errors are agreed by construction.

That fix had a regression, which a second independent tester found. If the other ranks had already timed out, `fail_call` returned their transient failure, and I discarded the
permanent error. The subgroup then repeated its loop forever. The error is now kept across the recovery, by the code that already did so for other exceptions.

**Tests.** `LoopFailure.APermanentErrorOfOneRankOutlastsTheTimeoutOfTheOthers` fails with the first fix. `LoopFailure.APermanentErrorOfOneSubgroupFailsTheJobOnAllRanks` fails without the fix. `AnAgreedErrorIsReturnedUnchangedByRunWithRecovery` guards the rest.
