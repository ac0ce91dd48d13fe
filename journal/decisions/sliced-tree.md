# Plans for batches of fused steps

## Problem
A batch is 32 KiB to 1 MiB. On 64 machines a hop costs about 1.5 ms, a message 0.15 ms, and a host moves 54 MB/s. The
butterfly sends 9 or 14 vectors through every host. The two-tree sends 3, but in 12 hops, and needs a commit barrier. A host
must send its total and receive a prefix and the total, and some host is at the other end of each, so 3 vectors in each
direction is the roofline: 7.3 ms for 128 KiB, plus 4.5 ms for three hops and 3 ms for the messages.

## Options
1. Rotate the root of a tree from batch to batch. The mean load is right, but each batch waits for one loaded host. Not built.
2. Transpose: host j scans slice j of all hosts. It has 2 rounds, but 126 messages a host, which cost 19 ms. It is the
   sliced tree of radix h, and was not measured.
3. **A tree for each slice, with the messages between two hosts merged.** It is the existing tree generator with several
   leaders in a block. Instructions name a range of slices, and the verifier executes a plan once for each slice.

## Measurements
64 machines of 2 cores, 4,096 ranks, deferred exclusive scans with total, one in flight. The plans took turns within one
launch, three times. Mean ms of a call:

| Plan | Rounds | 8 KiB | 32 KiB | 128 KiB | 512 KiB |
|---|---|---|---|---|---|
| Butterfly, radix 8 | 2 | 11.7 | | | |
| Butterfly, radix 4 | 3 | 12.9 | 16.1 | 40.8 | 103 |
| Tree, radix 8 | 3 | 12.8 | 17.5 | | |
| Two-tree, pipelined | | | | 57.2 | 106 |
| **Sliced tree, radix 8, 8 slices** | 3 | 14.7 | 16.9 | 20.2 | 63 (median 53) |
| Sliced tree, radix 8, 64 slices | 4 | 19.1 | 19.6 | 23.6 | 48.9 |
| Sliced tree, radix 4 | 5 | 17.0 | 18.7 | 26.1 | 52.8 |
| Sliced tree, radix 2 | 11 | 23.5 | 24.9 | 36.0 | 84.3 |
| The planner's choice, timed separately | | 12.0 | 17.2 | 22.1 | 46.2 |
| MPICH 5.0.2, one rank a machine: Exscan + Bcast | | | 27.7 | 43.2 | 130 |
| The same + Barrier | | | 40.6 | 56.4 | 125 |

The last column has only 6 calls of each of our plans. MPICH's best batch was 512 KiB with the barrier, or 4.9 s a night; the
sliced tree needs 1.8 s there. It is at 1.2 to 1.4 times the roofline, which includes copying 64 ranks' vectors on each host.

**Several batches in flight.** The first model took max(busy time, latency / batches in flight). It chose radix 2, since
the hops then seemed free. A leader shares its core with folding ranks, so they are not; the model now hides only a share
of the waits. The whole night, two alternating runs, took 3.78 and 3.83 s with the default, 3.71 and 3.80 s with radix 4,
and 3.78 and 3.90 s with radix 8. So with two batches in flight the radix hardly matters.

## Memory
A slice still takes a whole slot of address space, so the slots limit the batch: 1 MiB on 64 hosts and 512 KiB on 1,000 for
exact operators, 256 and 128 KiB for rounding operators on unaligned hosts, and 16 KiB for 3,000 round-robin ranks. Packing
the slices would lift this, but needs an offset in each reference and aliasing rules in the verifier. It was not built.

Choosing the limit by the best estimated time for each element failed: the cache term cut it to 64 KiB on one host.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The sliced tree
A tree loads its leaders with all bytes, and a butterfly sends (k − 1)R vectors through every endpoint. For an element-wise
operator, `sliced-tree` cuts the vector into up to 64 slices, and runs a tree with different leaders for each. At the lowest
level, member j of a block leads the j-th of k ranges of slices. At the next level, the leaders of one range divide it
again. The slices that one endpoint sends to another share a message. Each slice is an ordinary tree, so the tree's proof
applies. The top level is an exchange or, if that saves enough bytes, is sliced too, for one more round.

| 64 endpoints, exclusive scan with total | Rounds | Messages that an endpoint sends | Vectors that it sends |
|---|---|---|---|
| `butterfly`, radix 8 | 2 | 14 | 14 |
| `star` | 2 | 63 on endpoint 0 | 126 on endpoint 0 |
| `sliced-tree`, radix 8, 8 slices | 3 | 21 | 3.5 |
| `sliced-tree`, radix 8, 64 slices | 4 | 28 | 2.95 |
| `sliced-tree`, radix 4, 16 slices | 5 | 15 | 3 |
