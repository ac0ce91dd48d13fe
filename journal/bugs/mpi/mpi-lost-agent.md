# An MPI job hung after the loss of an agent

**Found by** an independent model tester of the clients.

**Symptom.** After one host's agent was killed, the first call on a new communicator never returned. With a timeout, the communicator was instead forwarded for
the rest of its life, without agreement.

**Cause.** The ranks agree on the outcome of an attachment after `create_subgroup` has returned on all of them. A rank without an agent cannot cancel the others'
wait, which has no timeout by default.

**First fix, withdrawn.** A rank whose attachment failed with `kUnavailable` aborted the job. A second independent tester showed that this was wrong twice over. A live agent
reports a lack of address space with the same code, so under `ulimit -v` correct programs were aborted in `MPI_Init`. And an agent that is unreachable, but not dead, still hung the job.

**Second fix, withdrawn.** An attachment got the 5 s of `MPI_Init`, and after any failure all ranks forwarded that communicator's calls. A third independent tester paused
an agent for 6 s under `RANKSCAN_TIMEOUT=30s`. `MPI_MIN` of unsigned longs then succeeded with `ULONG_MAX` instead of 7, which is Open MPI's own defect. The route depended on timing again.

**Fix.** The ranks also agree on whether the cause was a lost or silent agent. If so, the communicator's calls fail on all of them, through the error handler. Only a lack of resources
still forwards. The attachment waits for `RANKSCAN_TIMEOUT`, or a minute without one.

At first the library recognised three messages of faults, and forwarded on any other. A fourth tester found two more: a host that the agents declare lost before the attachment's own timeout, and an
earlier timeout on `MPI_COMM_WORLD` (`mpi.*.attachment_after_timeout`). It now recognises the lack of resources, and fails on anything else.

An agent reports its lack of memory with the code of a lost agent, so the library tells them apart by the message. A code of its own would have had to travel in the
membership protocol, and would have changed what `split()` throws.

**Cost.** A job that MPI alone could have continued fails after an outage of over a minute during an attachment.

**Tests.** `mpi.*.lost_agent`, whose program hangs with the released library, `mpi.*.paused_agent`, which fails with the second fix, and `mpi.*.address_space_limit`, which fails with the first.
