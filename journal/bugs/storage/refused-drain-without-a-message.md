# A refused drain exited with 1 and no message

**Found by** `DrainWithReadError.AHostThatCannotReadItsOnlyCopyIsNotReleased`, in one of two runs of the whole suite.

**Symptom.** The draining host exited with 1, which is right, but did not say that its directories must be kept. The others printed "the job failed: rank 3 exited with status 1".

**Cause.** The ranks learn of a stop from each other, in the all-reduce of `HostRounds`, and the program answered it with status 1. One of them exited before its agent knew of the stop, so the
agreed outcome was a failure, and the launcher prints its message only after a stop. The cause is read from that one log and the code; the simulator reproduces the order.

**Fix.** [The coordinator orders a stop and a failure](../termination/stop-ended-as-a-failure.md#the-order-of-a-stop-and-a-failure). A first change had only let the test's program exit with 143, and is undone.

**Test.** `LateStop.GivesTheStatusOfAStopIfRanksLeaveARunningEpoch`.
