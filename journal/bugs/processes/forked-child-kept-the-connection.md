# A forked child kept a closed connection open

**Found by** an independent model tester of the clients.

**Symptom.** Under `rankscan run`, a rank started a `multiprocessing.Pool`, closed its communicator and connected again. The agent answered "rank 0 is already connected", and the job failed.

**Cause.** `~AgentSession` called `shutdown` only for an agent without a launcher. Otherwise it closed its descriptor, of which the child had a copy, so the agent saw no end of file.

**Fix.** The process that connected always calls `shutdown`.

**Cost.** One system call.

**Test.** `Connection.EndsAlthoughAForkedChildHasItsSocket`.
