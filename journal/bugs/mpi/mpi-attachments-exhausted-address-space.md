# Attachments exhausted a program's address space

**Found by** an independent model tester of the clients.

**Symptom.** Under `ulimit -v` of 16 GiB, 4 MPI ranks reduced once on each of 8 communicators. A later `malloc` of 8 GiB failed. It succeeded with MPI alone.

**Cause.** The library attached communicators until `mmap` failed. [The earlier fix](mpi-address-space.md) covered only the free attachments.

**Fix.** If a new attachment brings a rank's attachments above half of its limit, all members release it and forward that communicator's calls, as for any lack of memory.
The rank prints the sizes. The budget does not depend on what the program has allocated.

**Cost.** Under a limit, about half as many communicators execute their calls, and each attachment reads `/proc/self/maps`.

**Test.** `mpi.*.address_budget`.

**Still open.** A program that needs more than half of its limit can still lack address space, and `MPI_COMM_WORLD` is attached whenever it fits. The library cannot know a later need,
so only forwarding every call under any limit would exclude that, and healthy jobs would lose the promises. Smaller attachments need another layout of the shared memory, which was not attempted.
`mpi.*.known_issue_address_budget` shows it.
