# MPI: Fortran, nonblocking calls and progress

## Fortran

None of Quantum ESPRESSO's reductions was executed, and no report said so. The symbol tables show why. Open MPI's Fortran
library calls only `PMPI_` functions. MPICH's calls the `MPI_` collectives, but also refers to `PMPI_Init` and
`PMPI_Op_create`.

Replacing every `PMPI_` name would cover both, but would also capture ROMIO's own reductions, and leave programs no way to
reach MPI's. So only initialization, operators and the calls that are merely counted are replaced at the `PMPI_` level. The
eight collectives have Fortran entry points for Open MPI. An operator is thus known whichever language created it.

That passed with MPICH 4.0 and hung with MPICH 5. I guessed that its Fortran library calls the `PMPI_` collectives, and wrote
entry points for that, which changed nothing. A backtrace showed the cause: it creates operators with `MPIX_Op_create_x`, so the
Fortran ranks forwarded a call that the C rank executed. That function is now replaced too.

## Nonblocking calls

A rank may start a call and then block in `MPI_Recv` for a message that another rank sends only after the call has ended.

| Option | Outcome |
|---|---|
| Run the call inside the start | Deadlocks a correct program, because a start must not wait |
| Advance it in the wait and test functions | Deadlocks in the case above |
| A thread that completes generalized requests | Needs `MPI_THREAD_MULTIPLE`, which the program did not ask for |
| A thread that makes no MPI call, and a hook that completes the request | Chosen. It leaves out the operators that only MPI can apply. |

The hook is `opal_progress_register` in Open MPI and the poll function of `MPIX_Grequest_start` in MPICH. I assumed that MPICH
polls in every completion function. `MPI_Request_get_status` does not, and the test hung there, so that function is replaced
too.

## Other traffic during a call

A waiting rank advanced MPI once a millisecond. With a core for each rank it now polls without sleeping, as MPI does.
Otherwise the interval is 50 µs for each rank of a core. Microseconds with 8 ranks of Open MPI 4.1, in three runs:

| Traffic that needs the waiting rank | MPI alone | Before | After |
|---|---|---|---|
| A message of 1 MiB | 103–114 | 1,158–1,202 | 87–113 |
| The same, strided | 983–1,424 | 5,446–10,189 | 545–955 |
| `MPI_Ibarrier` | 5.0–8.6 | 1,220–1,588 | 4.5–5.1 |
| `MPI_Fetch_and_op` | 5.1–6.1 | 1,686–2,380 | 3.1–5.1 |

"After" has the default settings, so the library may also have forwarded some of these all-reduces.

## Binding

`MPI_Init` bound each rank to one core if ranks outnumbered cores, and OpenMP threads inherited that. It no longer binds.
That has a price. With 96 ranks on 32 cores, a scan and an all-reduce of 768 B take 161, 256 and 478 µs, against 48, 57 and
94 when bound, and 619 to 1,950 in Open MPI alone. `RANKSCAN_NO_PIN=0` binds as before.

## Start-up

Calls have no timeout, and `MPI_Init` inherited that, so blocked UDP hung it. All ranks leave the start-up all-gather
together, so a deadline from that point measures only the network.
