# A reduction in an attribute's delete callback corrupted later MPI calls

**Found by** an independent model tester of the clients, with default settings and no fault.

**Symptom.** A library ran `MPI_Allreduce` in the delete callback of its attribute, the usual place for collective clean-up. Later calls on other communicators returned
130 instead of 128, hung, or crashed in MPICH's `MPII_Comm_get_attr`.

**Cause.** MPI had already deleted the attribute that holds this library's state. The call created a new state in a list that was being destroyed. That state was never deleted, so
cached routes stayed valid for the next communicator with the same handle.

**Fix.** I expected [the removal of the cache](mpi-route-divergence.md) to be enough, but the new test still failed with both MPIs. The library now overrides `MPI_Comm_free` and
`MPI_Comm_disconnect`, and holds the state until they return. Calls in between use it without touching an attribute. Forwarding such calls would have been shorter, but without agreement.

**Test.** `mpi.*.routes`, in `test_reduction_in_the_delete_callback_of_an_attribute`.

## Callbacks that MPICH postpones
MPICH postpones the callbacks until the communicator's last request is freed. A second independent model tester showed that a reduction in such a callback crashed, because
MPICH 4.0 cannot look up an attribute while it destroys the list.

**Fix.** `MPI_Comm_free` puts the state into a table of handles, which avoids the lookup. That was first rejected, because nothing tells the library when the destruction has ended and the
handle may denote another communicator. Now the library's own callback, if it is postponed, gives the communicator a name. A new communicator does not have it, and its first call erases the entry.

| Option | Why not |
|---|---|
| Forward the calls of a postponed callback | A rank without a pending request runs its callback at once, and would execute the same call |
| Make the library's attribute the last to be deleted | It needs every way to set an attribute overridden, and depends on the order of deletion |
| Delete the program's attributes in `MPI_Comm_free` | It needs all keys, including freed ones, and changes when and in which order the callbacks run |

**Cost.** A postponed callback can see the name "freed (rankscan_mpi)". Such a communicator keeps its attachment until a later one with its handle reduces or is freed.

**Test.** `mpi.*.routes`, in `test_reduction_in_a_postponed_delete_callback`. Without the fix it hangs under MPICH, where a rank that has lost its state attaches again.
