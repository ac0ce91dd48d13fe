# An MPI job hung after the loss of an agent

**Found by** an independent model tester of the clients.

**Symptom.** After one host's agent was killed, the first call on a new communicator never returned. With a timeout, the communicator was instead forwarded for
the rest of its life, without agreement.

**Cause.** The ranks agree on the outcome of an attachment after `create_subgroup` has returned on all of them. A rank without an agent cannot cancel the others'
wait, which has no timeout by default.

**Fix.** A rank whose attachment fails with `kUnavailable` aborts the job, as MPI does for any other lost process. Calling the error handler would not do:
with `MPI_ERRORS_RETURN` the other ranks would still wait.

**Cost.** Such a job ends, although MPI alone could have continued it.

**Test.** `mpi.*.lost_agent`. With the earlier library its program hangs.
