# Open: two first memberships leave a job without voters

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

## Violations that were not traced
An independent model tester's sweeps of about 24,000 seeds reported five more. At f9e72a1, seeds 1608015, 7100461 and 28817463 needed an operator although the hosts had kept their state, and seed 10245228 failed a job
before its recover timeout. Seed 3811297 failed at 92bbb0b. A seed reproduces only at its commit, and none of these has a test.
