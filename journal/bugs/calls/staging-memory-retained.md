# Each communicator kept a copy of its longest vector

**Found by** an independent model tester of the MPI library's [new defaults](../mpi/mpi-defaults.md).

**Symptom.** After one all-reduce of 100 MiB on each of 6 communicators, all freed, a rank had 740 MB resident instead of 23. Under `ulimit -d` the job was aborted.

**Cause.** With agreement, a long result is staged until the call commits. The buffer was kept for reuse and never shrank, and the MPI library keeps the attachments of freed communicators.

**Fix.** A buffer of more than 4 MiB is freed with its request, in the native API too. Freeing it only when an attachment is released would have left 64 open communicators with a copy each.

**Cost.** Each such call faults its pages in again. Not timed.

**Test.** `Memory.ACommunicatorKeepsNoCopyOfALongVector` fails without the fix.

## Many calls in flight
Another independent model tester found that the limit applied to each buffer, and not to their number. After 100 concurrent `MPI_Iallreduce` of 4 MiB, a rank kept 403 MiB. A communicator now
keeps at most 16 MiB in total. A program with more than that in flight allocates the rest again for each call, which was not timed. Test: `Memory.ACommunicatorKeepsNoCopiesOfManyCallsThatWereInFlight`.
