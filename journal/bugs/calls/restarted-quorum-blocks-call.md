# A survivor's call never ended after a quorum of the hosts had restarted

**Found by** an independent model tester of the fix in `early-no-quorum.md`, which caused it. No release has it.

**Symptom.** With `--timeout none` or a long one, two of three hosts were restarted with their state. The survivor knew that they were lost, but its
call blocked until its deadline, and the job failed at `--recover-timeout`.

**Cause.** The view change timeout began only at a call's deadline. A restarted agent has no vote in the old epoch, so no quorum could form either.

**Fix.** The timeout also begins when the host learns that a host of the epoch was replaced, or when it has a quorum of the job's voters and
another host waits for the next epoch. Neither happens on a host that is merely cut off. I first meant to begin it only if the replaced hosts
alone rule out a quorum, but one replaced and one dead host of three would then block the survivor too.

**Cost.** A host that hears of a replacement and is then cut off returns `kNoQuorum` before its deadline.

**Test.** `RestartedQuorum.EndsACallOfTheSurvivorThatHasNoTimeout` fails without the fix. With six of seven hosts restarted, the job finished 3.0 s later.
