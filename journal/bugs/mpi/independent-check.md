# Independent check of the MPI library

An independent model tester used programs of its own, on 4 cores of a loaded machine. The oracle computes each prefix from an
`MPI_Allgather` of the members, with a distinct bit for each rank. Unless a row says otherwise, it ran under Open MPI 4.1 and MPICH 4.0.

| Tried | Result |
|---|---|
| Random trees of communicators from 11 creation functions, with permuted and partial groups | [Wrong scans](group-communicator-scanned-in-its-parents-order.md); right after the fix, also under Open MPI 5.0.11 and MPICH 5.0.2 |
| First nonblocking calls on up to 2,000 communicators, in opposite orders | [A hang](agent-dropped-replies.md); right after the fix |
| 4 threads that each create 40 communicators; freeing 1,500 with pending requests; 20 rounds of MPI-IO and windows | Right. Also under both version 5 MPIs, with 200 freed |
| 40 random mismatches of count or operator among blocking and pipelined calls of up to 4.8 MB | Each failed with unchanged buffers, and all 120 valid calls were right. Also 30 on two hosts under Open MPI, with `uniform` and `survivors` |
| The same with `RANKSCAN_AGREEMENT=none` | A valid call failed, and the job hung. That level leaves mismatches undefined; the manual's promise now says so |
| 200 scans and reduces with a late rank, on communicators around the 64th, at each agreement level (Open MPI) | Right |
| mpi4py with groups, splits and `Idup` (Open MPI) | Right, and all calls executed |
| The bytes that two hosts exchange in `MPI_Init` | Two public keys and the encrypted job keys |
| A build against conda-forge's MPICH 5 | The link failed: its `mpich.pc` names libfabric, which has no development link there. The build now omits libraries that it cannot find |

## Limits that the manual now states
- The growth of a rank's address space for each attachment was 4.7, 5.3, 7.0 and 12.4 GB with 2, 3, 4 and 8 ranks, and 13.1 GB with two hosts of two. The manual's 1.2 GB for each rank holds only under `ulimit -v`.
- Under `ulimit -n 1024`, first calls on 1,500 communicators at once fail with an error. Limiting the concurrent attachments would deadlock ranks that start the calls in different orders.

## Still slow
1,000 simultaneous attachments on two hosts took 18 s, and 300 took 0.8 s; two other runs of 1,000, beside a test suite, exceeded 15 and 25 s. Stack samples show the agents visiting every subgroup in each turn.
