# MPI ranks took different routes for one call

**Found by** an independent model tester of the clients, with default settings and no fault.

## Symptoms
1. `MPI_Exscan` returned `MPI_SUCCESS` with rank 0's input of step 4,160 in step 3,000. `MPI_Allreduce` deadlocked. It took a loop
   of integer calls on `MPI_COMM_WORLD`, and some ranks that also called a sub-communicator.
2. Of 200,000 equal calls of `MPI_MIN` on `MPI_UNSIGNED_LONG`, between 2,224 and 194,736 were exact, depending on the run.

3. A second tester later found that the bits of floating-point sums varied between runs, because threads raced for free attachments, and the
   losers' calls were forwarded for longer. That tester's program gives one result in ten runs now.

## Cause
The library timed both routes, executing and forwarding, and kept the faster for some thousand calls.

1. Each process cached "forward" together with a pointer to the count of remaining calls. When a later trial chose
   "execute" and refilled that count, the stale entry became valid again. Ranks whose entry had been displaced by another call
   executed, and the others forwarded, so their calls paired with the wrong ones.
2. The trial assumed that both routes give equal bits for integers. Debian 12's Open MPI and MPICH compare some unsigned types
   as signed, and Open MPI's vector kernels saturate short sums.

## Options
| Option | Outcome |
|---|---|
| Invalidate the cache when the winner changes | One line, and it fixes symptom 1 only |
| Time only the operators that MPI computes correctly | A list of other libraries' bugs is never complete |
| Delete the trials | Chosen |

My first plan kept the cache and the delayed attachment, since neither reads a clock. But the delay made a new communicator's
first calls go to MPI and its later ones to rankscan, so equal calls still gave different results. Without trials and budgets
the cache saved only the classification of a forwarded call, so it went too. The route now depends on the arguments, the
settings and whether the communicator is attached. [mpi-defaults.md](mpi-defaults.md) has the cost.

## Tests
`mpi.*.routes`, `routes_two_hosts` and `routes_auto`. With the earlier library they fail at the count of executed calls. The
tester's two programs pass with both MPIs.

Two tests of the trials and two of the delayed attachment were replaced by one that equal calls take equal routes.
