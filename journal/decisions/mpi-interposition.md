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
