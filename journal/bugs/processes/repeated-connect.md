# A second connect() failed under other launchers

## How it showed
Without any fault. An independent model tester who reviewed the code found the first two forms, on three hosts with torchrun's
variables, and a model tester of the clients found the third.

| Form | Symptom | Cause |
|---|---|---|
| Connect, call and close, 600 times | At some iteration, "the UDP port is in use by another program" | The agent released the closing rank before it closed its UDP socket |
| Two open communicators | All ranks waited for the recover timeout | Both sets of agents used one rendezvous, so the second joined the first job as replacements |
| `mpirun sh -c 'first && second'` | "rank 2 has closed its communicator", or the Unix socket was in use | The socket's name was the same, so `second` reached the agent of `first` |

## Fix
- Each further `connect()` of a process has another rendezvous port, within the 4,096 ports that the manual tells users to open.
  That also gives it another [identity](job-identity.md). Only successful calls count, so a host that retries after a timeout still
  meets a host that starts late.
- An agent closes its UDP socket before its Unix sockets.
- Once all its ranks have connected, an agent shuts its listener down. The name stays bound, so the next program's first rank waits
  for it, and thereby for the UDP port. The other ranks are refused until the new agent listens.

## Wrong guesses
Closing the UDP socket earlier looked like the whole fix for the first form. It is only with one rank on each host: a rank that is not
the last to close does not wait for the agent at all. Putting the index of the call into the identity, with one port, would only have
turned the second form's timeout into a refusal.

## Test and cost
All four tests of `tests/process/launcher/repeated_connect_test.cpp` fail without the fix, and the testers' three cases pass.

The ports repeat after 32 calls; see [open-communicator-port.md](open-communicator-port.md). With torchrun's default port, the last 12 of
them are in Linux's ephemeral range, where another program may hold one. A second job with the same launcher variables on one host now
waits for the first, up to the recover timeout, instead of failing at once.
