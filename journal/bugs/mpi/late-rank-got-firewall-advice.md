# A late rank in MPI_Init was reported as a firewall problem

**Found by** an independent model tester of MPI attachments.

**Symptom.** One rank was delayed for 6 s within `MPI_Init`. All calls were forwarded, with the advice to open ports, even on one host.

**Cause.** The connect timeout had one message, which assumed that only the network can delay ranks that have just left an exchange together.

**Fix.** The message names a paused or slow rank, and `RANKSCAN_RECOVER_TIMEOUT`. With several hosts it names the network too. Both causes look alike to the waiting ranks, and a rank that
is paused within an exchange cannot tell that from waiting.

**Cost.** None.

**Test.** `mpi.openmpi.late_init` fails without the fix.
