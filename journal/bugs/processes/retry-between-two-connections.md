# A script's retry joined a later connection without a failed call

**Found by** an independent model tester of restarts.

**Symptom.** Under `program || program`, a rank was killed after closing day 0's communicator. Its retry contributed day 0 to the others' day 1.

**Cause.** Only a process that ended with an open communicator counted as [restarted](kill-in-a-later-connect.md).

**Fix.** Every new process counts until its first epoch.

**Cost.** The first call also fails if one rank deliberately uses two processes where the others connect twice.

**Tests.** `ProgramSequence.ARetryBetweenTwoConnectionsFailsTheFirstCallOfTheSecond`.
