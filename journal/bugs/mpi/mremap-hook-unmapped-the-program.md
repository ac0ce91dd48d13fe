# A hook of `mremap` unmapped the program

**Found by** an independent model tester of [the fix for `mlockall`](mlockall-populated-shared-memory.md), which caused it. No release has it.

**Symptom.** Under Debian's MPICH, an executable that is not position-independent got `SIGSEGV` in `MPI_Init` after `mlockall(MCL_FUTURE)`.

**Cause.** UCX 1.13 replaces libc's `mremap` with a function of four parameters, so the kernel received `MREMAP_FIXED` with address 0.
It unmapped the first 2.4 GB, which held the executable, and then refused the address.

**Fix.** The library makes that system call directly. Its other calls of `mremap` have no fifth argument.

**Cost.** None.

**Test.** `mpi.mpich.locked_memory_attachment`. Its first version passed without the fix: under a `ulimit -v` of 6 GiB, the kernel returned `ENOMEM` before it unmapped anything.
