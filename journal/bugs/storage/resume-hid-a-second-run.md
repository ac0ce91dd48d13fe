# Ignoring --resume hid a second run

**Found by** an independent model tester of restarts.

**Symptom.** Under `program && program --resume`, a restarted script that skipped the first run was refused. And a restarted pod's first run joined the others' second, with a wrong sum.

**Cause.** [The fix for retries](../processes/retry-with-resume.md) omitted that argument from every comparison of command lines.

**Fix.** It is omitted only to recognise the retry of a process that has failed. That retry then stands for the command line with which its run began.

**Cost.** Under another launcher, no agent lives to see the first process's exit. If the others retry with `--resume` while a restarted pod begins without it, the job fails, since the case with the wrong sum looks the same.

**Tests.** `ProgramSequence.AScriptMaySkipAFinishedRunThatLacksTheResumeOption` and `PodScript.ARestartedPodDoesNotJoinARunThatAddsTheResumeOption`. `KnownIssuePodScript.ARestartedPodJoinsARetryThatAddsTheResumeOption` shows the cost.
