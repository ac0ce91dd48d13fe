# A reduction in an attribute's delete callback corrupted later MPI calls

**Found by** an independent model tester of the clients, with default settings and no fault.

**Symptom.** A library ran `MPI_Allreduce` in the delete callback of its attribute, the usual place for collective clean-up. Later calls on other communicators returned
130 instead of 128, hung, or crashed in MPICH's `MPII_Comm_get_attr`.

**Cause.** MPI had already deleted the attribute that holds this library's state. The call created a new state in a list that was being destroyed. That state was never deleted, so
cached routes stayed valid for the next communicator with the same handle.

**Fix.** I expected [the removal of the cache](mpi-route-divergence.md) to be enough, but the new test still failed with both MPIs. The library now overrides `MPI_Comm_free` and
`MPI_Comm_disconnect`, and holds the state until they return. Calls in between use it without touching an attribute. Forwarding such calls would have been shorter, but without agreement.

**Open.** MPICH postpones the callbacks until the communicator's last request is freed. A second independent tester showed that a reduction in such a callback crashes, because MPICH 4.0 cannot
look up an attribute while it destroys the list. Keeping the states in a table of handles would avoid the lookup, but nothing tells the library when that later destruction has ended and the handle
may name another communicator, and a stale state would give wrong results. `mpi.mpich.known_issue_postponed_callback` shows the crash.

**Test.** `mpi.*.routes`, in `test_reduction_in_the_delete_callback_of_an_attribute`.
