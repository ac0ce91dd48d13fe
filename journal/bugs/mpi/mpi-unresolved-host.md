# MPI_Init hung if a host could not resolve rank 0's name

**Found by** an independent model tester of the clients.

**Symptom.** No message and no return, where the manual promises a message after 5 s. The agent outlived the job.

**Cause.** The agent retries the lookup for the recover timeout, which is unlimited under the MPI library. The rank waited for the agent's start without calling `on_idle`, which is where
the library checks its own deadline.

**Fix.** That wait calls `on_idle`, like the others in `connect()`, and the agent stops retrying when the rank closes its socket. A fixed limit on the lookup would have been shorter, but
under Kubernetes a name can appear minutes after the pod.

**Test.** `mpi.*.unresolved_host` hangs without the fix.
