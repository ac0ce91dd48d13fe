# Two first memberships leave a job without voters

**Found by** a sweep of the membership simulator, as the only violation in seeds 3,000 to 5,399. It was not tried on real processes.

**Symptom.** Seed 3055 has three hosts, a start timeout of 1 s, two rendezvous addresses and 15% loss. Two first memberships of different jobs
appear within 20 ms. After further restarts, every launcher exits with "hosts 0-2 cannot vote without the job's state
directory", although no state was lost. No property of safety is violated.

**Cause, from the final states.** Both memberships list the agents of hosts 0 and 2. These join one job and then the other. That moves the listed
incarnations to `former_incarnations`, because the state no longer has their votes. All hosts end in the second job, in which
none can vote, and which none knows to have ended.

**No fix was tried.** Letting such an incarnation vote needs a proof that it has cast no vote in the job that it enters. The error names
`--force-new-job`.

**Test.** `KnownIssueTakeover.HostsThatJoinTwoFirstMembershipsInTurnNeedNoOperator`. It depends on the seed: a change to the protocol's
messages can alter the scenario without fixing the bug, and the test then needs another seed.
The repeated calibration did so. Seed 11873687 has the same two memberships and the same error.

**Before that change.** An independent tester's sweep of f9e72a1 found a returned host that never became a voter in seed 14031338, and
[five blocked starts](wait-for-a-job-that-started-without-a-host.md). Whether that seed has two first memberships was not checked.

## Five further seeds
An independent model tester's sweeps of about 24,000 seeds reported five more violations. Each was traced at its commit. None breaks a property of safety.

| Seed | Commit | Trace |
|---|---|---|
| 1608015, 7100461 | f9e72a1 | This bug: two first memberships within 6 and 34 ms, and the same final error |
| 28817463 | f9e72a1 | Two first memberships within 24 ms, after which host 0 gets an old state. The starts failed until `--force-new-job` |
| 10245228 | f9e72a1 | A job that had made no call ended with "two hosts have --node-rank 0", which was true. The checker knows no such cause of an early failure |
| 3811297 | 92bbb0b | [A replaced host lost its vote](displaced-voter-changes-its-identifier.md). Only this seed still fails |

## The test has lost its seed
Since the simulator runs the supervisor's real decisions, a rank exits a moment after its signal, and seed 11873687 no longer has two first memberships. About 28,000
seeds with three hosts, 15% loss, a short start timeout and several rendezvous addresses gave no other. Nothing has fixed the bug, so it is open, without a test.

An independent model tester ran about 9,000 further seeds with the same settings. Seeds 40133472, 40661515 and 40664317 end in
[a blocked start](wait-for-a-job-that-started-without-a-host.md), so the test was not restored. In seed 40636019, a host that was evicted for a one-way link missed
the outcome, and exited with 1 from a complete job.

## The fix
The hosts could always have started a new job, because a former incarnation counts towards a retirement. But they never met at the rendezvous: each new launcher joined
the job without voters through a host that was still waiting in it. A host whose listed agent has lost its vote to another job now does not hand that first membership to a new launcher.

| Option | Verdict |
|---|---|
| Refuse to join such a membership | Rejected. If its other hosts are a majority, they need this one as a learner |
| No learner hands out a first membership | Rejected. Restarted voters may know only a learner's address |

`MissingHosts.HostsThatJoinTwoFirstMembershipsInTurnNeedNoOperator` builds the final disks of the trace directly, so it needs no seed, and does not show how
they arise. It fails without the fix.

**Seed 40636019.** Of the three hosts that tell a former host the outcome, only one waited for its answer, and that was the one whose link was broken. The other sent three
datagrams, and exited. All of them now wait for a host that was evicted for a link (`Takeover.AnEvictedHostLearnsTheOutcomeOverAnotherLink`).
