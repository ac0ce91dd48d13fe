# The MPI progress thread kept an earlier rounding mode

**Found by** an independent model tester of the client interfaces.

**Symptom.** After `fesetround(FE_UPWARD)` on all ranks, 21 to 30 of 100 equal calls of `MPI_Iallreduce` rounded to nearest.

**Cause.** Either the program's thread or the progress thread applies the operator, and the latter had the floating-point environment of the first nonblocking call.

**Fix.** Each nonblocking call saves its environment, and the thread adopts the latest. A program that changes the mode while a call is in flight can still get either.

**Cost.** One `fegetenv` for each nonblocking call; not measured.

**Test.** `test_progress_thread_follows_the_rounding_mode` in `nonblocking_test.c`.
