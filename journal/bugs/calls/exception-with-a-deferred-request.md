# One rank's exception became a mismatch

**Found by** an independent model tester of recorded histories. Under `run_with_recovery`, one rank threw `RecoveryRequest` while it had
an uncommitted deferred call. All ranks returned `kMismatch`, and did not retry. Other exceptions lost their message in the same way.

**Cause.** `~Request` waits, which starts a commit barrier on that rank alone, before the exception reaches `run_with_recovery`.

**Fix.** After a mismatch that names such a barrier, all ranks recover. A rank with an exception then raises it, and the others call a
barrier. If that succeeds, the mismatch was real, and is returned.

**Rejected.** Skipping or postponing the barrier during unwinding breaks a program that catches the exception and continues: the other
ranks wait for that barrier, and the program expects its output. Marking the barrier in its signature makes it differ from the
barriers of ranks that wait normally.

**Wrong guess.** My test expected a rank that only waits too early to see the mismatch. The decision commits its call, so only its next call fails.

**Cost.** One more recovery. The launcher still prints the mismatch before its cause. After a real mismatch of this kind the communicator
has recovered, and if a rank has left `run_with_recovery` already, the others return only when it exits or recovers, or at the recover timeout.

**Test.** `RecoveryRequest.AnExceptionThatDestroysADeferredRequestIsNoMismatch`.
