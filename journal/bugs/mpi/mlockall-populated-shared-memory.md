# `mlockall` populated the sparse shared memory

**Found by** an independent model tester of the clients.

**Symptom.** An unmodified MPI program that called `mlockall` began to allocate every mapping of the library: 21 GB for 2 ranks on one host. The tester's watchdog ended it at 1 GiB.

**Cause.** Without `MCL_ONFAULT`, the kernel populates all accessible mappings. The storage for the operands of a sparse MPI datatype had the same defect.

**Fix.**

- `MCL_FUTURE`, for all interfaces: the library maps one page, unlocks it and extends it with `mremap`, which keeps it unlocked. Shared memory takes that path only if the page was locked.
  Mapping with `PROT_NONE` first was rejected, because the whole size would count against `ulimit -l`.
- `MCL_CURRENT`, for the MPI library: it replaces `mlockall`, adds `MCL_ONFAULT`, and then calls `mlock` on every mapping that is not an attachment. The program's own memory is resident as before.

**Cost.** Three more system calls for each mapping. Shared memory that is mapped after `mlockall` is not locked. `MCL_CURRENT` still counts the attachments against a finite `ulimit -l`, and can return `ENOMEM`.

**Tests.** `SharedMemory.IsSparseInAProcessThatLocksFutureMappings` and `mpi.*.locked_memory`.

**Still open.** A program on the native API that calls `mlockall(MCL_CURRENT)` after `connect()` populates the memory. No flag exempts an accessible mapping of a memfd.
Replacing `mlockall` in `librankscan.so` would have no effect where it is loaded with `dlopen`, as in Python. A complete fix maps ranges only as calls use them, and was not attempted.
`KnownIssueSharedMemory.IsSparseAfterTheProcessLocksItsCurrentMappings` shows it.
