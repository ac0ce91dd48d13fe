# The first MPI call hung if a firewall passed only the rendezvous port

**Found by** an independent model tester of the clients, who followed the advice of the library's own message.

**Cause.** `MPI_Init` took the agents' formation as proof of connectivity, but the ranks use other ports, and calls have no timeout by default.

**Fix.** `MPI_Init` runs one barrier within its deadline, and otherwise forwards all calls with a message. With `RANKSCAN_RECOVER_TIMEOUT` set, the library has no deadline of its own, so
that barrier waits for `RANKSCAN_TIMEOUT`.

**Test.** `mpi.*.blocked_data_ports`; the earlier library hangs in it. My first filter passed without the fix: it dropped everything that did not involve the rendezvous port, so the formation
failed too.
