# MPI: invalid arguments, sparse datatypes and finalization

## Problem

Small MPI programs were run with and without the preloaded library. The two differed: `MPI_BOTTOM` gave a total of 1
instead of 3, an uncommitted datatype left the output untouched with `MPI_SUCCESS`, `MPIX_EQUAL` gave 0 instead of 1, invalid
buffers left the communicator failed, and a strided column was 40 times slower. The first two had one cause: the return
codes of the MPI functions that the library calls were ignored.

## Where an error goes

A failed MPI function now throws. What follows depends on what the other ranks expect.

| When | Action | Why |
|---|---|---|
| An argument that MPI refuses locally | That rank's error handler, before the communicator is attached | The other ranks may never make this call, and attaching is collective |
| Allocating or packing a valid call | `fail_call` | The other ranks are in the call, and there is no timeout |
| Applying the operator, or `MPI_Init` | Abort with the cause | The result may be another rank's, and some ranks may have returned |

Packing uses a private duplicate of `MPI_COMM_SELF` that returns errors. MPI has no query for whether a datatype is
committed, so the library packs zero elements once. MPICH's `MPI_Pack` refuses `MPI_BOTTOM`. Forwarding such a call would
deadlock if only some ranks use it, so the datatype is shifted to a base that is not null.

## Aliased buffers

- *Always refuse.* Rejected: Open MPI accepts an aliased `MPI_Allreduce` of one element, so working programs would abort.
- *Forward.* Rejected: if MPI accepts the call and only some ranks alias, they deadlock with the others.
- *Chosen:* repeat the call on the private communicator of one rank, and take MPI's answer.

Two assumptions of the first tests were wrong. Open MPI 4.1 raises the aliasing error of `MPI_Allreduce` on
`MPI_COMM_WORLD`, whichever communicator has the call, so with this library both handlers see it. MPICH 5.0.2 returns
`MPI_SUCCESS` after it has called a user's error handler.

## Operators

A list of predefined operators cannot be complete, so the library records the handles that `MPI_Op_create` returns, and
forwards all that it does not know.

## A strided column

The user's function needs both operands in the datatype's layout. They were zero-filled vectors of three times the extent.
They are now anonymous mappings without huge pages, and the latest pair is kept for the next call with that layout. Keeping
a pair for each datatype was rejected, because a program with a datatype for each column would keep them all resident.

One column of a 4,096 x 4,096 matrix of doubles, two ranks, Open MPI 4.1, the mean of five calls with the first included,
in three alternating launches on a shared machine:

| | ms a call | Peak resident memory, MiB |
|---|---|---|
| Open MPI alone | 21.9, 18.8, 19.3 | 45 |
| Zero-filled vectors | 829, 731, 892 | 799 |
| Mappings, reused | 12.1, 12.5, 12.4 | 63 |
| Mappings, not reused (a later set, in which reuse took 10.2, 12.5, 8.3) | 35.6, 57.7, 35.9 | 63 |

The checks are not free. In the same launches, an 8-byte `MPI_Allreduce` went from 0.70, 0.76 and 0.95 µs to 0.80, 0.90 and
0.97, and an `MPI_Exscan` of 768 bytes with a user's operator from 0.67, 0.87 and 0.92 to 0.85, 1.03 and 1.07. The newer
build also had unrelated changes in the core, and no profile was taken.

## `MPI_Finalize`

Closing the job waits up to 30 s for the other hosts, without advancing MPI. If a rank finalized with an `MPI_Bsend` of
4 MiB pending, its receiver on another host took 30.04 s instead of 0.20 s. An `MPI_Barrier` now precedes the closing.
