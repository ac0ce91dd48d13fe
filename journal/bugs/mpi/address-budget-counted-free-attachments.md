# The address space budget counted free attachments

**Found by** an independent model tester of [the budget](mpi-attachments-exhausted-address-space.md), which caused it. No release has it.

**Symptom.** Under `ulimit -v` of 32 GiB, 4 MPI ranks used and freed two communicators. Their only open copy of `MPI_COMM_WORLD` was then forwarded,
and its scan of doubles differed from the same call on `MPI_COMM_WORLD`.

**Cause.** The attachments that a rank keeps for reuse counted against the budget, and nothing released them.

**Fix.** A rank closes its free attachments, oldest first, until the new one is within the budget.

**Cost.** A later communicator with the members of a closed attachment must create a new one.

**Test.** `mpi.*.address_budget_freed_communicators`.
