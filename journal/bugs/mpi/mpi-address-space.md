# Free attachments took a program's address space

**Found by** an independent model tester of the MPI library.

**Symptom.** With 4 ranks and `ulimit -v 16000000`, `MPI_Init` mapped three attachments of 4.8 GB, and the program's `malloc` of 2 GB failed. It succeeded with MPI alone.

**Cause.** `MPI_Init` created two free attachments for copies of `MPI_COMM_WORLD` whenever they fitted.

**Fix.** It creates none if any rank has a limit of its address space.

**Cost.** One all-reduce in `MPI_Init`. Under such a limit, the first blocking call on a copy creates its attachment. If the program has used up the address space by then,
the copy's calls are forwarded, with a message.

**Test.** `mpi.*.address_space_of_program`.

**Limit.** Each communicator that executes calls still needs the address space of its attachment.
