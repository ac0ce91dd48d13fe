# The first calls on a derived MPI communicator have no timeout (open)

**Found by** an independent model tester of the clients.

## Symptoms
With `RANKSCAN_TIMEOUT=1s` and one rank 4 s late, after `MPI_Comm_dup`:

1. The first blocking call waits for the late rank. Its result is right.
2. Nonblocking calls are forwarded to MPI until a blocking call has been made. They have MPI's own results, with no timeout, agreement or canonical bits.

## Cause
A communicator is attached in its first blocking call, with all-reduces of MPI that cannot time out. A nonblocking call must not wait for them.

## Considered, and not built
- **Attach in the functions that create communicators.** That removes both symptoms. But a rank has at most 64 attachments, and communicators that never
  reduce would use them up, so that later ones lose the promises altogether. Open MPI's Fortran bindings call the `PMPI_` names, which MPI's own
  components call too. And `MPI_Comm_idup` remains.
- **Attach without blocking,** by `MPI_Iallreduce` and the progress thread. That removes symptom 2. For symptom 1, a rank that gives up cannot cancel the
  all-reduce, so the late rank would have to learn of the failure through the creation of the subgroup. This is the option to try next.

## More than 64 communicators
The calls of further communicators are forwarded. A second independent tester showed that threads race for the last attachments, so floating-point sums had five results in five runs. Failing such a call would break
programs that MPI runs. Left to try: evict the least recently used attachment, which all of its members must agree on. `mpi.*.known_issue_capacity` shows the forwarding.

## Test
`mpi.*.known_issue_first_blocking_call` and `known_issue_first_nonblocking_call` pass only while the call ignores its timeout.
