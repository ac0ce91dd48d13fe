# MPI_Request_get_status reported a failed call as a success

**Found by** an independent model tester of the client interfaces.

**Symptom.** Under Open MPI, it reported a call that had timed out as complete, with `MPI_SUCCESS` and an unwritten buffer.

**Cause.** In this function, Open MPI discards the code that a generalized request's query returns.

**Fix.** The library overrides the function, as it does for MPICH, and raises that code. It costs one thread-local store.

**Test.** `test_failure_is_returned_by_the_wait` in `nonblocking_test.c`.
