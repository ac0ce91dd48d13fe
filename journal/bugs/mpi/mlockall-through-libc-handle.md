# `mlockall` through libc's handle bypasses the MPI library

**Found by** an independent model tester of [the fix for `mlockall`](mlockall-populated-shared-memory.md).

**Symptom.** An mpi4py program called `ctypes.CDLL("libc.so.6").mlockall` with `MCL_CURRENT` after `MPI_Init`. The kernel began to allocate the attachments, and the tester's watchdog ended it at 1 GiB.
The same call through `ctypes.CDLL(None)`, or before `MPI_Init`, passed.

**Cause.** `dlsym` on libc's handle ignores `LD_PRELOAD`, as a direct system call does.

**Still open.** No replacement of a symbol covers these calls. The complete fix is that of the native API: mapping ranges only as calls use them. It was not attempted, for lack of time.

**Test.** `mpi.openmpi.known_issue_locked_memory`. Without the privilege to lock that much memory, it sees the call fail instead.
