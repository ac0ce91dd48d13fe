# The MPI library's defaults lacked the promises

**Found by** a model reviewer who compared the manual with the brief. An independent model tester of the clients found the hang below.

## Problem
By default the library had no agreement, its floating-point bits depended on the layout, and it forwarded most short calls to MPI. So
a preloaded program had neither "all or nothing" nor "reproducible", and got MPI's own wrong results for unsigned minima.

Without agreement, the senders of an `MPI_Reduce` also returned and freed their communicators while a datagram was still missing. A root that came over
60 s later waited forever.

## Choice
The defaults are now those of the native API: `uniform`, `canonical`, and every supported call executed. The earlier settings remain as options.

There is still no default timeout. A correct MPI program may reach a collective hours after its peers, so any default would fail correct programs. A rank's
exit fails the call without one.

## Cost
Microseconds a call with the library preloaded, on 24 ranks of Open MPI 4.1.4 on an idle virtual machine with 32 AMD EPYC vCPUs. These are all three alternating runs
of `benchmarks/interfaces/compare-mpi`.

| Call | 573733a | Now |
|---|---|---|
| `MPI_Allreduce`, 8 B | 3.33, 3.23, 3.73 | 5.23, 4.6, 4.78 |
| `MPI_Allreduce`, 4 KiB | 13.7, 13.9, 11.8 | 15.2, 11.8, 11.7 |
| `MPI_Allreduce`, 1 MiB | 1,770, 1,760, 1,520 | 1,980, 1,940, 1,580 |
| `MPI_Iallreduce`, 8 B | 6.08, 7.77, 5.31 | 15.7, 18.2, 14.8 |
| `MPI_Reduce`, 8 B | 0.759, 0.927, 0.701 | 4.99, 4.41, 4.11 |
| `MPI_Exscan`, 8 B | 0.463, 0.424, 0.419 | 7.47, 6.02, 5.7 |
| `MPI_Exscan` and `MPI_Allreduce`, 768 B, user's operator | 15.3, 16.3, 14 | 22.6, 18.3, 17 |
| `MPI_Comm_dup`, `MPI_Allreduce`, `MPI_Comm_free` | 41.6, 43.6, 37.3 | 58.5, 50.8, 47.4 |

A loop of independent short scans is 14 times slower, because MPI let its low ranks run ahead. That is the price of one outcome. Dependent scans, as in the replay,
take 1.2 times as long. A communicator with new members also pays for its attachment in its first call: a tester measured 9.5 ms against 0.11 ms for a split, one all-reduce and a free, on three
simulated hosts with busy cores.

## Tests
`mpi.*.routes` checks the exact minimum, the canonical bits and an agreed mismatch under the defaults. `mpi.*.without_agreement` keeps the earlier settings tested. The
tester's program for the hang passes with the new default.
