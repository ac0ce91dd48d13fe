# A killed launcher failed the job on all hosts

**Found by** the campaign of single faults, in 1 of 169 nights: the launcher was killed in the stage "check order".

**Symptom.** All other hosts exited with 1 and "cannot open the launcher's shared memory /proc/5025/fd/7: No such file or directory".

**Cause.** Ranks open what their launcher shares by its path in `/proc`. The kernel closes the launcher's descriptors before it signals the agent, which then kills the ranks. A rank opened such a path in between.
ENOENT counts as an error of the input, so all ranks agreed on it.

**Fix.** A process that has opened its launcher's memory before, and now finds the launcher's descriptors gone, kills itself. That is what its agent is about to do, and it also covers the loop's callbacks, where any exception
fails the job. A missing file in `/proc` is an error of the host, which covers the files that a rank opens as it starts.

**Rejected.** Paths of the agent's descriptors have the same race when the agent is killed.

**Tests.** `ExitedLauncher.*`.
