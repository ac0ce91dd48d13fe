# A drained host exited before its subgroup had agreed on the failure

**Found by** a model developer, after an independent model tester had reported that live hosts still got `kNoQuorum` with the change in
`voters-of-a-view-change.md`. The tester's scripts were lost, so this may not be the same case.

**Symptom.** Two of three hosts drained at once, and spares replaced them. In 4 of 20 runs the third host got `kNoQuorum` in a subgroup
that it had shared with one of them.

**Cause.** The membership that moves the ranks fails the subgroup. Its view change needs a quorum of the earlier overlay, to decide or
to move. The drained hosts exited as soon as another host had that membership, about 20 ms later.

**Fix.** A drained host that had an undecided subgroup stays for one view change timeout. All hosts of a subgroup are a quorum, so a
host outside it need not stay. None of 20 runs failed afterwards.

**Failed attempts.** An overlay for each membership did not suffice (1 of 5 runs failed), because the move needs the same quorum.
Letting every drained host stay broke the tests that bound a drain at 1 s.

**Cost.** Such a host exits a quarter of `--timeout` later, at most 2 s. The job does not wait for it.

**Test.** `ClusterCallQuorum.ASubgroupAgreesOnItsFailureAfterAMajorityOfItsVotersHasDrained`. Without the fix it fails only in
the share of runs above.
