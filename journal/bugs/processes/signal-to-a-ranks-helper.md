# A stop killed a helper process of a rank

**Found by** an independent model tester of [the signals to other process groups](rank-in-another-process-group.md).

**Symptom.** A rank handled SIGTERM, and piped its result to a `gzip` that it had put into its own process group. The stop killed `gzip`, and the file was empty. SIGUSR1 killed a `timeout` wrapper, and failed the job.

**Cause.** That fix sent every signal to every group among the agent's descendants.

**Fix.** A termination signal omits the groups that descend from the process which has connected last as a rank. Another signal reaches only the connected process outside the agent's group. SIGKILL still reaches all groups.

**Failed attempt.** I first listed the groups to signal, instead of those to omit. The next tester found what that list lacked: a program that had closed its communicator, which then outlived the launcher, and a script between two wrappers.

**Limit.** Before its `connect()`, the agent cannot tell a rank's program from a helper, and a termination signal reaches both.

**Tests.** `HelperProcess.*` and `LaterProcessGroup.*`.
