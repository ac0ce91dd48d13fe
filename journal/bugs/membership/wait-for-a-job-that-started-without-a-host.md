# Open: new launchers wait for an earlier job that started without a host

**Found by** a sweep of the membership simulator, restricted to three hosts, 15% loss, 40 ms of jitter, slow stores, a short start timeout
and several rendezvous addresses. It was not tried on real processes.

**Symptom.** In seeds 10553093, 34364726, 36303497 and 36683704, two hosts start a job without the third. After further faults, launchers
keep exiting with "hosts ... of an earlier job, which may still be running", although no state was lost. In the same sweep, seed 23890700 violated
"every returned host becomes a voter".

**Cause.** Not traced, and no fix was tried. Both symptoms precede the [change of the calibration](../network/outage-during-calibration.md), which alters what a seed does.
An independent tester's sweep of f9e72a1 found the blocked start in seeds 10031771, 11676567, 27662220, 30510257 and 30776872, and the missing voter in 14031338.

**Test.** `KnownIssueTakeover.AnEarlierJobThatStartedWithoutAHostNeedsNoOperator`. It depends on the seed.

Since the simulator runs the supervisor's real decisions, the test has seed 12916119. Seeds 13497954 and 13894694 end with the same error.
