# An MPI job hung after the loss of an agent

**Found by** an independent model tester of the clients.

**Symptom.** After one host's agent was killed, the first call on a new communicator never returned. With a timeout, the communicator was instead forwarded for
the rest of its life, without agreement.

**Cause.** The ranks agree on the outcome of an attachment after `create_subgroup` has returned on all of them. A rank without an agent cannot cancel the others'
wait, which has no timeout by default.

**First fix, withdrawn.** A rank whose attachment failed with `kUnavailable` aborted the job. A second independent tester showed that this was wrong twice over. A live agent
reports a lack of address space with the same code, so under `ulimit -v` correct programs were aborted in `MPI_Init`. And an agent that is unreachable, but not dead, still hung the job.

**Fix.** An attachment has the timeout of `MPI_Init`: its ranks have just left an all-reduce together, so none can be late. After any failure all ranks forward that communicator's calls,
and print the cause.

**Cost.** Such a communicator has MPI's semantics for the rest of its life, also if the outage was brief.

**Tests.** `mpi.*.lost_agent`, whose program hangs with the earlier library, and `mpi.*.address_space_limit`, which fails with the first fix.
