# New launchers waited for an earlier job that started without a host

**Found by** a sweep of the membership simulator, restricted to three hosts, 15% loss, 40 ms of jitter, slow stores, a short start timeout
and several rendezvous addresses. It was not tried on real processes.

**Symptom.** In seeds 10553093, 34364726, 36303497 and 36683704, two hosts start a job without the third. After further faults, launchers
keep exiting with "hosts ... of an earlier job, which may still be running", although no state was lost. In the same sweep, seed 23890700 violated
"every returned host becomes a voter".

**Cause.** Traced in seed 910275. The first membership of such a job lists the missing host as a voter, although no agent can vote for it. A new job needs the promise of a majority of the
earlier job's voters, and that host could never give one. So if one further voter had not stored that membership, no set of hosts was enough.

**Fix.** `can_block_job` counts a missing host as having promised. Any quorum of the earlier job consists of hosts that were present, so it still contains one that has.

**Test.** `Takeover.AnEarlierJobThatStartedWithoutAHostNeedsNoOperator`. Seeds 13497954 and 13894694 pass too. The missing voter of seeds 23890700 and 14031338 was not traced.
