# A communicator from `MPI_Comm_create_group` scanned in its parent's order

**Symptom.** Under Open MPI 4.1, three ranks in reverse order with inputs 1, 2 and 4 got the prefixes 1, 3 and 7 instead of 7, 6 and 4,
with `MPI_SUCCESS`. MPICH was right.

**Cause.** The library's attribute gave each copy the parent's members, and counted the copies to derive the id of the next `MPI_Comm_idup`.
That assumes that only duplications copy attributes. Open MPI also does it in `MPI_Comm_create_group`, whose result has other members, and
which only those members call. The test of all creation functions gave that one the whole group in its own order.

| Option | Outcome |
|---|---|
| Always ask MPI for the members of a new communicator | Fixes the order, but the count of copies still differs between members and other ranks |
| Copy nothing during `MPI_Comm_create_group` | Fixes both, until another function or MPI copies too |
| Copy only during the four duplicating functions, and only from their argument | Chosen. Any other copy leaves the communicator without inherited members |

**Test.** `test_group_determines_members_and_order` in `tests/bindings/mpi/communicators_test.c`.
