# A scheduler's SIGTERM killed the agent before its ranks

**Found by** an independent model tester of the client interfaces.

**Symptom.** An MPI program handled SIGTERM, and saved its checkpoint with a scan on a new communicator. When all of the job's processes got the signal, as under Slurm or systemd, the job aborted instead.

**Cause.** `rankscan-agent` ignored the other signals that reach a whole job, but not SIGTERM. Earlier releases hid that, because they forwarded the call to MPI.

**Fix.** It ignores SIGTERM too, and ends with its ranks as before.

**Cost.** Only SIGKILL ends an agent that still waits for a late rank.

**Test.** `Preemption.TheAgentServesItsRanksUntilTheyClose`.
