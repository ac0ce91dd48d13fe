# Which MPI calls to execute

> The timing trials, the delayed attachment and the cache of this entry were later [deleted](../bugs/mpi/mpi-route-divergence.md).

## Problem

Preloading made some programs slower. With 8 ranks of Open MPI 4.1, consecutive 8-byte calls of `MPI_Exscan` took 2.0 µs
instead of 0.35. When one rank in turn computed for 200 µs, a reduce took 204 µs instead of 26. A split, one all-reduce and a
free took over 1,000 µs instead of 27. The target is that no short call becomes more than 1.1 times slower.

The first two have one cause. MPI sends a short vector without waiting, so a rank that needs no result leaves at once and
consecutive calls overlap. Our call is a rendezvous. When each scan is followed by an all-reduce, the order reverses: with 24
ranks and 768 B, MPI takes 27 to 39 µs and we take 13 to 14.

## Options

| Option | Outcome |
|---|---|
| Make the executed call cheaper | The interposition library is 3% of the profile of an 8-byte all-reduce, and most of the rest is waiting. No such change gives overlap. |
| Forward below a fixed size | Loses the gain of dependent calls, and that over MPICH, whose 8-byte all-reduce on 4 ranks takes 1.8–2.6 µs against our 1.1–1.5. |
| Time both routes and keep the faster | Follows the program, the MPI and the network. But the routes round differently, so floating-point results would vary from run to run. |
| A ring of operands in shared memory, which each rank folds by itself | One hop and overlap, so it might beat MPI in every case on one host. Not built: it would be a second implementation of the collectives, outside the verifier and the mismatch check. |

We time the routes where the bits cannot differ: predefined operators on integers and logicals, and sums of two ranks. All
other calls follow a fixed rule. A user's operator on integers does too, because fixed-point operators round.

## The fixed rule, and my wrong guesses

1. The first rule forwarded scans and reduces up to 8 KiB, and attached a communicator after an estimated 8 ms of calls.
   Quantum ESPRESSO then had 26 of 14,499 calls executed. It uses derived communicators. About 3,700 of a rank's calls
   come from Fortran, and 2,088 of those are `MPI_Reduce` below 8 KiB. The others come from C, presumably from ScaLAPACK.
2. `MPI_Init` now creates two spare attachments for all ranks, and a communicator looks for one to reuse after 64 µs.
   Together with a lower limit for all-reduces, that gave 789 executed calls.
3. I lowered the limit of scans and reduces to 1 KiB, from runs of up to 8 ranks. With 24 ranks and 1,032 B, consecutive
   `MPI_Exscan` calls then took 6.1–6.8 µs against 2.2–2.3, and `MPI_Iexscan` 25–34 against 3.7–4.2. `MPI_Iallreduce` of 64 B
   took 9.6–12.6 against 6.1–8.9. Scans and all nonblocking calls went back to 8 KiB.

Quantum ESPRESSO (8 silicon atoms, 4 ranks) now has 1,737 calls executed, or all 14,499 with `RANKSCAN_MPI_EXECUTE=all`. Its
total energy is -63.40341754 Ry in both cases, as without the library. I have no timing of it on an idle machine.

Two losses remain by choice, both in loops of independent calls. A reduce of 1,032 B takes up to 2.4 times as long, while one
of 4 KiB is 1.5 to 4.4 times faster; the limit stays at 1 KiB so that programs like Quantum ESPRESSO have their reduces
executed. A scan of 768 B with a user's operator takes up to 2.9 times as long, but that is the replay's shape, and it is 2.1
to 2.8 times faster when the calls depend on each other.

## The cost of forwarding

Open MPI's shortest scan takes about 130 ns, so the budget is 13 ns. A small cache of decisions avoids classifying a repeated
call. As a function call with thread-local storage it still added about 45 ns (0.155 against 0.202 µs, on a loaded machine).
Inlined into each entry point, with a plain global below `MPI_THREAD_MULTIPLE`, three pairs of launches on an idle machine
gave 0.092 and 0.096, 0.136 and 0.130, and 0.143 and 0.123. Launches of one program differ by up to 2 times on this machine, so
single pairs exceed 1.1 in both directions, and these runs cannot resolve 10%.

## Communicators

Microseconds with 8 ranks of Open MPI 4.1, as the range of three runs:

| Case | MPI alone | Before | After |
|---|---|---|---|
| Split, all-reduce and free, with 64 rank orders | 27 | 1,055–1,252 | 28–32 |
| Duplicate and first all-reduce, 60 live communicators | 42–43 | 1,393–1,498 | 41–60 |
| Reduce, while one rank in turn computes | 26 | 202–205 | 27–28 |
| Exclusive scan, likewise | 26–27 | 203–204 | 29 |

The estimate that delays an attachment counts bytes and ranks, not time, so every run attaches at the same call. The price is
that equal floating-point arguments can give other last bits before and after it. A communicator that lives for one call
still costs 1 to 9 µs more than in MPI alone, typically 1.2 times. I suspect MPI's attribute table, and have not profiled it.
