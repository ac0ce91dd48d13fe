# Each communicator kept a copy of its longest vector

**Found by** an independent model tester of the MPI library's [new defaults](mpi-defaults.md).

**Symptom.** After one all-reduce of 100 MiB on each of 6 communicators, all freed, a rank had 740 MB resident instead of 23. Under `ulimit -d` the job was aborted.

**Cause.** With agreement, a long result is staged until the call commits. The buffer was kept for reuse and never shrank, and the MPI library keeps the attachments of freed communicators.

**Fix.** A buffer of more than 4 MiB is freed with its request, in the native API too. Freeing it only when an attachment is released would have left 64 open communicators with a copy each.

**Cost.** Each such call faults its pages in again. Not timed.

**Test.** `Memory.ACommunicatorKeepsNoCopyOfALongVector` fails without the fix.
