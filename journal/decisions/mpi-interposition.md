# Interposing on MPI

## Problem

An unmodified program must keep MPI's semantics, and every rank must make the same choice between executing a call and
forwarding it, without a message: a split choice is a deadlock. The speed targets are twice tuned Open MPI at 256 ranks, and
no slower at 24.

All figures are µs a call from `benchmarks/interfaces/time_mpi.c` under Open MPI 5.0.11, on a shared 32-vCPU machine.

## Datatypes

One rank applies its own operator to other ranks' operands, and ranks may describe one type signature differently.

- *Forward what is not contiguous.* Rejected: contiguity is local, so ranks could choose differently.
- *Treat size == extent as contiguous.* Rejected: a type with swapped fields passes that test. The library instead packs a
  pattern once, checks that no byte moves, and caches the answer as an attribute of the datatype.
- *Chosen:* ranks exchange packed bytes. Under a user's operator the whole vector is one element, so 6 x `MPI_UINT64_T`
  matches 3 x a pair. The choice then depends only on the operator and the byte count. The test runs four layouts in one call.

The price is that such a vector is not pipelined, and is forwarded above 1 MiB. At 24 ranks and 1 MiB, a user's sum takes
2,503 and 2,629, and the pipelined `MPI_SUM` 928 and 1,013. That still beats recursive doubling (9,532 and 10,183), but not
Open MPI's linear scan (1,036 and 1,185). Agreeing on the element size first would allow segments; that is not built.

## Communicators

A sub-communicator is first seen by its members only, which is why `create_subgroup` exists. Forwarding the first few calls
of each communicator would make short-lived ones free, but equal floating-point arguments would then give different bits in
the first call and the hundredth. Instead, a freed communicator's attachment is kept for the next one with the same members,
and one `PMPI_Allreduce` agrees on the reuse. Duplicate, all-reduce and free take 38 and 42, against 28 and 29 for MPI alone.
A first attachment was not timed by itself.

## Agreement

| 24 ranks, `MPI_Exscan` | `none` | `uniform` | Recursive doubling | Linear |
|---|---|---|---|---|
| 64 B, `MPI_SUM` | 2.67, 3.05 | 4.05, 4.69 | 3.72, 5.04 | 0.55, 0.57 |
| 768 B, user's | 3.16, 3.15 | 7.99, 11.9 | 8.82, 8.69 | 1.62, 1.68 |
| 6 KiB, user's | 7.81, 8.43 | 13.4, 14.8 | 16.8, 17.9 | 3.55, 3.75 |
| 64 KiB, user's | 85, 127 | 78, 114 | 261, 266 | 70, 66 |

A third set was disturbed by other jobs (768 B: 102, 14.4, 36.1 and 1.74). The default is `none`: it is MPI's own semantics,
a dead rank ends an MPI job anyway, and only `none` is clearly ahead of recursive doubling on small vectors. The linear scan
overlaps consecutive calls and stays ahead in this loop, as does Open MPI's small reduce (0.71 against 3.9 and 4.5).

A wrong lead: at 6 ranks, ten 1 MiB scans took 6,781 each under `none` and 868 under `uniform`. Two hundred took 745 and
882, so it is a start-up cost, probably page faults in the additional buffers that overlapping calls use.

## 256 ranks: not established

No attempt had the machine to itself for both sides, so there is no ratio from one run.

| Launch | 768 B, user's | 64 B, `MPI_SUM` | 6 KiB, user's |
|---|---|---|---|
| Preloaded, the one launch that began on an idle machine | 181 | 702 | 316 |
| Preloaded, five launches beside other jobs | 706 to 2,437 | 914 to 2,670 | 1,223 to 4,098 |
| Linear, three launches beside other jobs | 443 to 3,721 | 343 to 402 | 1,861 to 2,261 |
| Recursive doubling, five launches beside other jobs | no result within 14 to 16 s | 5,000 in one | no result |

`MPI_SUM` on 64 bytes was slower than a user's operator on 768 bytes in all six preloaded launches, in either order. The
cause was not found. The two differ in being exact and element-wise, which changes the plans that the planner may choose.

## Errors

MPICH 4.0 accepts `MPI_Add_error_code` on a predefined class, but `MPI_Error_string` then returns an unrelated internal
message. With a class from `MPI_Add_error_class`, both MPIs return the text.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Semantics
- An `MPI_Op_create` function gets the lower ranks' operand as `invec`, whether or not it is declared commutative. It must
  be the same pure function on all ranks, because one rank applies it for others.
- `MPI_IN_PLACE` works, and rank 0's `MPI_Exscan` buffer is untouched.
- Any datatype works with a user's operator, and ranks may use different layouts of one type signature. `MPI_BOTTOM`
  works too. The gaps of a sparse datatype cost address space, but no memory beyond the pages that hold its elements.
- An executed call succeeds on all ranks or on none, so it returns only after all ranks have entered it. MPI allows any
  collective to do that.
- `MPI_Allreduce` gives all ranks the same bits. Floating-point results follow the
  canonical tree, so they depend only on the inputs and the rank count, and may differ
  from MPI's own in the last bits.
- Fortran works through `mpif.h`, `use mpi` and `use mpi_f08`. The ranks of one call may use different languages.
- By default there is no timeout. A waiting rank advances its other MPI traffic: continuously if each rank has a core, and otherwise at
  least every millisecond.
- A nonblocking call returns an ordinary `MPI_Request`. The first executed one starts a thread, which advances such calls
  while the program computes, and never calls MPI. The wait reports a failure, as for a generalized request; MPICH replaces its text.
- In an executed call, a null buffer gives `MPI_ERR_BUFFER`, and an uncommitted datatype `MPI_ERR_TYPE`, through the
  communicator's error handler. As in MPI, only the rank that made the mistake gets the error, and later calls work.
- Passing one buffer as both `sendbuf` and `recvbuf` has the same outcome as without this library. MPICH refuses it, and
  Open MPI accepts it in some calls.
- Any other failure, such as different counts, also calls the error handler. The code has an error class of its own, and
  `MPI_Error_string` names the cause. After a mismatch, valid calls work again, unless `RANKSCAN_AGREEMENT` is `none`. After any other failure, the later executed calls on
  that communicator return the same one. Other communicators are not affected.
- An attribute's delete callback may reduce. If a request outlives `MPI_Comm_free`, MPICH postpones the callbacks, and the library
  then changes the communicator's name.
- `MPI_THREAD_MULTIPLE` is supported.
- The library replaces `mlockall`, so that it makes the program's memory resident, but not the library's sparse shared memory.
  A call through libc's handle bypasses it, so in Python use `ctypes.CDLL(None)`.

### Attachments
Executing needs an **attachment**: shared memory and sockets for the communicator's ranks. `MPI_Init` attaches
`MPI_COMM_WORLD`. Any other communicator gets its attachment in its first executed call, which takes a few milliseconds longer;
a nonblocking call leaves that wait to a thread. A new communicator reuses the attachment of a freed one with the same members, which
costs one all-reduce in the function that creates it. `MPI_Comm_idup` reuses none.

| Limit | Value |
|---|---|
| Attachments that a rank keeps | 64, within half of its `ulimit -v`. Each call of a further communicator creates an attachment of its own, and has the same result |
| Unused attachments among those | 8. `MPI_Init` creates two for copies of `MPI_COMM_WORLD`, unless a rank runs under `ulimit -v` |
| Address space of an attachment, for each rank of the host | 1.2 GB under `ulimit -v`, and otherwise 1.5 to 2.4 GB; 6.6 GB on each of two hosts with two ranks. `MPI_Init` needs room for two attachments |
| Communicators with an unfinished nonblocking call | Each has an attachment, also beyond the 64, and a thread until that exists. An attachment takes one descriptor of a rank, or two with several hosts, so more than a few hundred need a higher `ulimit -n` than 1024 |
| A lack of memory, descriptors or ports, or a lost agent | The communicator's calls fail on all its ranks. Without `RANKSCAN_TIMEOUT`, a host counts as lost after a minute of silence |
