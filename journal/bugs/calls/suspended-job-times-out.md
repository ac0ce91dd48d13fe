# A call times out after the whole job was suspended (open)

**Found by** an independent model tester of the client interfaces.

**Symptom.** After Ctrl-Z and `fg`, a barrier timed out although its rank had run for only 0.2 s of its 2 s. The manual says that stopped time does not count. Under the MPI library the failure is permanent.

**Cause.** `FailureTracker::run_timer` has an absolute deadline. Only the timer of the view change excludes stopped time.

**Not fixed,** and no fix was built. Extending the deadline by the observed lateness would exceed the timeout if the stop began just before the deadline. Counting periodic ticks, as that other timer does, is left to
try; it changes the wake-ups of every waiting rank.

**Test.** `KnownIssueSuspendedJob.DoesNotTimeOut`.
