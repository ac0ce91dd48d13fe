# MPI did not know the communicator or the waiter of a nonblocking call

A model tester of the clients found both (C1, C11). A nonblocking call is a generalized request, and MPI tells its owner too little.

## The error went to MPI_COMM_WORLD
A generalized request has no communicator. With `MPI_ERRORS_RETURN` on the world and the fatal handler on the call's communicator, a failed
`MPI_Iallreduce` left the previous total in the buffer, and the program exited with 0.

| Option | Verdict |
|---|---|
| Call the handler when the request completes | That can be inside any MPI function, and MPI still raises the error on the world |
| Exchange the world's handler during a wait | Other threads use it |
| Wrap the waits and tests, hide the error from MPI, and raise it afterwards | Kept |

The query function hides an error only from a wrapper that has that request, so a path that bypasses the wrappers still reports it. A communicator
may be freed first; its handler is then called on a temporary one. MPICH now returns the library's own error code too, where it had replaced it.

## The timeout started while the program computed
The progress thread tested the call, and a test starts the timeout. My first idea was to exempt that thread. But MPI also advances the calls
while the program waits for any other request, such as a halo exchange. So the wrappers record which calls the program awaits, and only those,
and the attachment that they need, have a running timeout.

A wait without a pending call of the library costs one atomic load; with one, a lock and a lookup for each request. I did not time it.
Tests: `mpi.*.request_errors` and `mpi.*.overlap`, which fail with the library of 0.4.0.

## Forwarded calls (J7)
Both MPIs compare some unsigned types as signed, so a forwarded `MPI_MAX` was wrong where an executed one was right. Forwarded calls now
get a user's operator of the library for those types (`mpi.*.unsigned_extrema`). They still have no agreement or timeout. That would mean
executing reduce-scatters and persistent collectives, which is a feature; the manual lists them, and a report counts them.
