# The MPI library and a program's connect() took one rendezvous port

**Found by** an independent model tester of the MPI library.

**Symptom.** On several hosts with `RANKSCAN_RENDEZVOUS` and the library preloaded, the program's own `connect()` failed with "host 0 belongs to another job".

**Cause.** A `connect()` with a `Bootstrap` used the configured port, and the [count of calls](repeated-connect.md) that shifts that port ignored it.

**Fix.** While a communicator of a `Bootstrap` of all ranks has the configured port, the first `connect()` without one takes the second port. Counting every
`Bootstrap` would give the ranks different counts if one covers only some of them. The fix has no cost.

**Test.** `RepeatedConnect.ACommunicatorOfABootstrapKeepsTheFirstRendezvousPort`.

**Two communicators of a `Bootstrap`** also shared the configured port. Its rank 0 now takes the first of 32 ports, 64 apart, that no open communicator of its process has,
and the all-gather carries that address. Endpoints already leave those ports free. `RepeatedConnect.TwoCommunicatorsOfABootstrapAreOpen` shows it.

**Limit.** From reading the code: a program that is linked to the static library has a count of its own, and fails with an error.
