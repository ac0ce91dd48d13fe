# The first calls on a derived MPI communicator had no timeout (partly open)

**Found by** an independent model tester of the clients.

## Symptoms
With `RANKSCAN_TIMEOUT=1s` and one rank 4 s late, after `MPI_Comm_dup`:

1. The first blocking call waits for the late rank. Its result is right.
2. Nonblocking calls are forwarded to MPI until a blocking call has been made. They have MPI's own results, with no timeout, agreement or canonical bits.

## Cause
A communicator is attached in its first blocking call, with all-reduces of MPI that cannot time out. A nonblocking call must not wait for them.

## The fix of symptom 1
If the job has a timeout, the attachment begins with `MPI_Ibarrier`, and an `MPI_Iallreduce` of whether that has ended within three quarters of the timeout. A rank whose barrier has
not ended votes against and returns at once, since its own vote decides the outcome. Every rank starts both collectives, so the program's later ones still match. All later calls on the communicator fail.

A deadline on the attachment's own all-reduces would not do: the late rank would start further ones, which the others never join.

**Cost.** Two more collectives in each attachment, only with a timeout. The error names no rank. `MPI_Comm_free`, `MPI_Finalize` and a delete callback wait for the pending collectives, and thus for the late rank.

**What remains.** A rank that has seen all others arrive waits for the vote and the attachment without a timeout. That matters if a rank is paused just then, or makes no MPI call after its own timeout.

## Considered, and not built
- **Attach in the functions that create communicators.** That removes both symptoms. But a rank has at most 64 attachments, and communicators that never
  reduce would use them up, so that later ones lose the promises altogether. Open MPI's Fortran bindings call the `PMPI_` names, which MPI's own
  components call too. And `MPI_Comm_idup` remains.
- **Attach without blocking,** by `MPI_Iallreduce` and the progress thread. That removes symptom 2, and is the option to try next.

## More than 64 communicators
The calls of further communicators are forwarded. A second independent tester showed that threads race for the last attachments, so floating-point sums had five results in five runs. Failing such a call would break
programs that MPI runs. Left to try: evict the least recently used attachment, which all of its members must agree on. `mpi.*.known_issue_capacity` shows the forwarding.

## Test
`mpi.*.late_rank` and `routes_with_timeout` test the fix. `mpi.*.known_issue_first_paused_call` and `known_issue_first_nonblocking_call` pass only while the call ignores its timeout.
