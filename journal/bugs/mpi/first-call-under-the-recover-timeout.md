# The recover timeout limited the first call of an MPI communicator

A model tester of the clients found it (C7). A communicator's first call creates a subgroup, and the agents limited that wait by the recover
timeout. So `RANKSCAN_TIMEOUT=1h` allowed a rank to be one minute late, and `RANKSCAN_RECOVER_TIMEOUT=6s`, which the library advises for a slow
`MPI_Init`, six seconds.

Under a foreign launcher, a subgroup's first epoch now has the greater of the two timeouts. A silent host still ends the wait, after the call
timeout or a minute. Lifting the recover timeout in the rank was simpler, but would have let `connect()` ignore the variable. Retrying the
attachment cannot work, because the members would retry at different times with a spent tag.

Test: `mpi.*.overlap_beyond_recover_timeout`.
