# An MPI call's route depends only on its arguments

## Problem
The library forwarded a call to MPI in four situations that its arguments do not show: a nonblocking call before the communicator's
first blocking one, a 65th communicator, a lack of address space, and a failed connection in `MPI_Init`. A forwarded call has
no agreement and no fixed bits, and Open MPI 4.1 computes a wrong unsigned maximum. An independent model tester showed one program
that got 1 from its first call and 2^63 from the same call later. Besides, one mismatch failed all later calls, and without a key file the job key crossed
MPI's network in clear.

The first two had one cause. A communicator was attached in its first call, by all-reduces of MPI. A nonblocking call must not wait for those,
and the progress thread must not call MPI.

## Options
| Option | Outcome |
|---|---|
| Attach by `MPI_Iallreduce`, polled from the request | MPICH polls a generalized request only in a wait for it. A rank that blocks in `MPI_Recv` would never attach, and its peer, which sends after its own wait, would deadlock. A second agreement could also start between two of the program's collectives, in another order on each rank |
| Attach in the functions that create communicators | About 0.4 ms for each communicator that never reduces, and those use up the 64 attachments. `MPI_Comm_idup` and the 65th still need another path |
| Run all communicators with equal members on one attachment | Nonblocking calls and threads reach it in different orders, which needs an ordering protocol. The number of member lists is unbounded too |
| `MPI_Iallgather` and a local fold for the difficult cases | Right bits without any resource, but no agreement, timeout or mismatch check, and p times the memory. It would be a second engine |
| Number the communicators of each member list locally | No message, but two threads that create communicators at once number them differently on two ranks, and their calls would be combined |
| **Agree on an identity at creation; attach without MPI** | Chosen |

The creation is collective and blocks anyway, so one all-reduce there agrees on an id and on an unused attachment to take. `MPI_Comm_idup`
derives its id from the parent's in the attribute's copy callback. Attaching is then only `create_subgroup` with a tag derived from the id, which
a thread can do.

One path now serves four cases: the first call, a communicator beyond the limit (its attachment ends after each call), the call after a mismatch, and the
timeout of a first call. The first all-reduce on each attachment compares the members' call counts, so a weaker agreement level cannot pair
different calls after a failure. The arrival checks, the size estimates of discarded attachments and the matching of error texts are deleted.

`MPI_COMM_WORLD` became a subgroup too. I first wanted to keep it on the job's communicator and call `recover()` after a mismatch. But no subgroup can form
while the job's epoch has failed, so a mismatch between two ranks would fail the first call of two unrelated ones. The price is one more
mapping in `MPI_Init`.

Nonblocking calls that had started behind a mismatch run again on the next attachment. Failing them looks simpler, but another rank may
start the same calls only after it has seen the failure, and would then be several calls ahead.

## What the change removed, and had to replace
The all-reduce before an attachment also proved that all ranks had arrived, so the attachment could have a deadline although calls have none. Without it,
a lost agent would hang the other hosts. The agents now count a minute of silence while a subgroup forms, if there is neither a timeout nor
a recover timeout. A late rank is not silent, because its agent answers.

## Cost
Microseconds, 4 ranks of MPICH 4.0 bound to 4 cores of a loaded machine, five alternating runs; the new library was built with -O1.

| Case | Before | After |
|---|---|---|
| `MPI_Comm_dup` | 17 to 20 | 22 to 25 |
| The first call on a communicator without an attachment to reuse | 283 to 675 | 298 to 548, once 1,949 |
| A call on the 100th open communicator | 2 to 3, forwarded | 518 to 961 |

Unbound, two of three new runs took 6 and 9 ms for each `MPI_Comm_dup`, and none of three old ones. That did not recur with bound ranks, so I attribute it
to two spinning ranks on one core, but did not trace it. Evicting the least recently used attachment would make the third row cheap for programs that use few
of many communicators at a time. It needs an agreement among members that are not in a call, and is not built.

## The key
Each host's first rank sends an X25519 public key, and rank 0 returns the job key in a libsodium sealed box for each. That costs one more exchange, only with several hosts. It defeats
an eavesdropper, but not someone who can modify MPI's messages; requiring a key file would, at the price of a set-up step for every MPI user.
