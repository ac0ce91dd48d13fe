# The agent misjudged which runs of a script had finished

**Found by** an independent model tester of restarts.

**Symptom.** A run failed on all ranks with `kResourceExhausted`, and a restart during its valid retry failed the job. Conversely, a run survived a
subgroup's timeout, and a restart in the next run contributed the first one's input.

**Cause.** A run counted as [finished](programs-of-one-script.md#runs-that-look-equal) unless a call of any communicator had returned a transient
failure since the latest epoch.

**Fix.** A rank now reports permanent failures too, and revokes a subgroup's failure when a call of the job succeeds. A permanent failure does not
make the next `connect()` a recovery, since it announces no restart.

**Cost.** One relaxed load for each call. A run that ignores the failure of its last call and exits with 0 counts as failed, so the next run looks
like its retry. [The exit status and the environment](runs-and-exit-statuses.md) now distinguish them.

**Tests.** `ProgramSequence.ARestartedRankJoinsTheRetryAfterAPermanentFailure` and
`.ARestartedRankJoinsNoSecondRunAfterAFailedSubgroupCallInTheFirst`.
