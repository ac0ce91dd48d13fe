# A reduction in an attribute's delete callback corrupted later MPI calls

**Found by** an independent model tester of the clients, with default settings and no fault.

**Symptom.** A library ran `MPI_Allreduce` in the delete callback of its attribute, the usual place for collective clean-up. Later calls on other communicators returned
130 instead of 128, hung, or crashed in MPICH's `MPII_Comm_get_attr`.

**Cause.** MPI had already deleted the attribute that holds this library's state. The call created a new state in a list that was being destroyed. That state was never deleted, so
cached routes stayed valid for the next communicator with the same handle.

**Fix.** I expected [the removal of the cache](mpi-route-divergence.md) to be enough, but the new test still failed with both MPIs. The library now overrides `MPI_Comm_free` and
`MPI_Comm_disconnect`, and holds the state until they return. Calls in between use it without touching an attribute. Forwarding such calls would have been shorter, but without agreement.

**Limit.** An MPI that postpones the callbacks beyond `MPI_Comm_free`, because requests are pending, is not covered, and was not tested.

**Test.** `mpi.*.routes`, in `test_reduction_in_the_delete_callback_of_an_attribute`.
