# A call times out after the whole job was suspended

**Found by** an independent model tester of the client interfaces.

**Symptom.** After Ctrl-Z and `fg`, a barrier timed out although its rank had run for only 0.2 s of its 2 s. The manual says that stopped time does not count. Under the MPI library the failure is permanent.

**Cause.** `FailureTracker::run_timer` has an absolute deadline. Only the timer of the view change excludes stopped time.

**Fix.** A rank that blocks in a call wakes eight times until its deadline, and at most every 100 ms. If it runs over 250 ms later than that, the deadline moves by that delay.
So a stop is noticed wherever it begins: in a sleep, in a spin or in `on_idle`.

| Rejected | Why |
|---|---|
| Extend the deadline by its own lateness | A stop that ends just before the deadline would count in full |
| Exclude every delay | An operator that runs long looks like a stop, so a slow call would have no bound. One delay is excluded in each wait |
| Tell them apart by the thread's CPU time | It needs a system call in every wait |
| Apply it to `test()` too | A program may compute for any time between two tests |

**Cost.** One comparison for each clock read of a waiting rank, and a wake-up every 180 ms with the default timeout. If all ranks that could report a timeout are
delayed, their call ends later by that one delay.

**Test.** `SuspendedJob.DoesNotTimeOut`, which was expected to fail.
