# A subgroup ignored a takeover until the job recovered

**Found by** a model developer, after an independent model tester had reported that live hosts still got `kNoQuorum` with the change in
`voters-of-a-view-change.md`. The tester's scripts were lost, so this may not be the same case.

**Symptom.** Hosts 0 and 1 of five were lost and taken over. The ranks of hosts 3 and 4 kept calling their subgroup, and so did not
recover the job. Host 4 was lost. Host 3 got `kNoQuorum` for "a majority of the 5 hosts", although it reached two of the three voters.

**Cause.** A membership that only moves ranks changes the voters, but began no overlay.

**Fix.** Every membership from the first epoch on begins an overlay. One without a running epoch sends heartbeats only for undecided
communicators. The failed epoch's heartbeats continue, because the wait for a further takeover counts from them.

**Cost.** Open subgroups move twice in a takeover or a drain. No time was measured.

**Test.** `ClusterCallQuorum.ASubgroupCountsTheVotersOfATakeoverBeforeTheJobRecovers`.
