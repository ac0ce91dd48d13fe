# A drain that had to stop the job repeated recoveries instead

**Found by** a model tester. It is a regression from the release of draining hosts: 0.4.0 stopped.

**Symptom.** One host's release was pending, and a second SIGTERM made the drain impossible. The job recovered every 0.5 or 3 s for the whole grace period. Both hosts then exited with 1, and the job failed if they had the only
copies of some output. A replay on four hosts showed it in 3 of 42 attempts.

**Cause.** The coordinator decided the stop while no epoch was running, and let the recovery go first, so that the ranks could save a checkpoint. That decision was only in the memory of one membership's policy. The next
one waited for further drains again, and the draining hosts' repeated request ended its epoch before that wait did.

**Fix.** The directive announces such a stop, each host then requests it, and the recovery waits for those requests. The draining hosts also learn then whether their disks are needed.

**Test.** `Policy.AStopForADrainReachesAllHostsBeforeTheNextEpoch`. The tester's three cases pass.

**Cost.** One poll. A spare that arrives during that recovery no longer averts the stop.
