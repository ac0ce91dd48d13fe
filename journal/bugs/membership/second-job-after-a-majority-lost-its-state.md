# A job resumed after a majority without state had run a second one

**Found by** an independent model tester of the network, in simulator seed 20613560 and then on separate launchers.

**Symptom.** Under `run` with `--start-timeout`, hosts 0 and 2 of three lost their state directories, and started a second job while host 1 was cut off.
Host 0 restarted, reached only host 1, and rejoined the first job, which resumed and exited with 0. That happened in 3 of 3 runs, also on f9e72a1.
The two jobs did not make calls at the same time.

**Cause.** The first job had shrunk to hosts 1 and 2, of which host 1 alone is a quorum. It needs ranks on a majority of the node ranks, but a learner counted
towards that. So host 1 listed host 0, and gave it the ranks of host 2.

**Fix.** With that setting, the coordinator proposes a placement or an epoch only if a majority of the node ranks have recently
responded with the job's state, as voters or as [returned hosts](returned-host-did-not-count.md). That majority
shares a node rank with the one that started the second job, and such a host lacks that state. The quorum for the outcome is unchanged,
so the first job fails at `--recover-timeout` and the next start needs no operator.

| Option, not built | Why not |
|---|---|
| A host that remembers another job does not join | A host that missed the end of one job must join the next, and nothing tells which of two jobs is later. It also misses a host that loses its state again |
| Make that majority part of every quorum | The first job could then agree on no outcome, and restarted hosts would pass it on |

**Cost.** Such a job now fails if a host is replaced without its state, and the other hosts that respond are no majority of the node ranks. For example,
a job of three hosts that has lost one no longer survives the replacement of a second. Host 1 cannot tell that case from the one above.
The same holds for a job that has started without one of three hosts, if that host first arrives after a second is lost.
The replay, and `run` without a start timeout, are not affected.

| 2,261 seeds with that setting | Before | After |
|---|---|---|
| Violations | 0 | 0 |
| Takeovers | 4,790 | 4,466 |
| Seeds that continued before any repair | 1,588 | 1,583 |
| Seeds that needed `--force-new-job` | 179 | 169 |

All 3,349 such seeds up to 20,000 pass with the fix. On separate launchers the first job resumed without it, and failed with it.

**What has no fix.** The second job itself starts. Two hosts with empty state directories and a silent third receive the same messages as at the first start
without that third, which `--start-timeout` promises. So any rule that prevents one prevents both. The first job then makes no further call.

**Tests.** `Takeover.AHostOfASecondJobDoesNotResumeTheFirst`, `MissingHosts.AJobThatNeedsANodeMajorityDoesNotResumeAfterThatMajorityHasLostItsState` and
`MissingHosts.AJobThatNeedsANodeMajorityAdmitsAMinorityThatHasLostItsState`.
