# The progress thread's stack exceeded `ulimit -l`

**Found by** an independent model tester of [the fix for `mlockall`](mlockall-populated-shared-memory.md). The bug is older than that fix.

**Symptom.** An unprivileged MPI program with a `ulimit -l` of 8 MiB called `mlockall(MCL_FUTURE)`. Its first nonblocking reduction aborted the job with "Resource temporarily unavailable".

**Cause.** That call creates the progress thread, whose default stack of 8 MiB counted against the limit.

**Fix.** After `EAGAIN`, the library retries with a stack of 1 MiB. If that fails too, the job still aborts, and the message names the limits.
Always using the small stack was rejected, because a stack must also hold the program's thread-local variables.

**Cost.** None.

**Test.** `mpi.*.locked_memory_stack`.

**Still open.** The library's private memory still counts against the limit. With a vector of 16 MB, the call fails through the error handler, with the size that it could not allocate to stage the result.
Open MPI's own `MPI_Iallreduce` failed there too. Exempting these allocations was not attempted. `mpi.openmpi.known_issue_locked_memory_result` shows it.
