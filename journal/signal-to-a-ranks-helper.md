# A stop killed a helper process of a rank

**Found by** an independent model tester of [the signals to other process groups](rank-in-another-process-group.md).

**Symptom.** A rank handled SIGTERM, and piped its result to a `gzip` that it had put into its own process group. The stop killed `gzip`, and the file was empty. SIGUSR1 killed a `timeout` wrapper, and failed the job.

**Cause.** That fix sent every signal to every group among the agent's descendants.

**Fix.** Once a rank has connected, a termination signal reaches only the agent's group and that of the connected process. Another signal reaches only that process outside the agent's group. SIGKILL still reaches all groups.

**Limit.** Before its `connect()`, the agent cannot tell a rank's program from a helper, and a termination signal reaches both.

**Test.** `HelperProcess.OutlivesTheSignalsToItsRank`.
