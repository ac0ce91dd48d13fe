# Open: a majority that has lost its state starts a second job under `run`

**Found by** an independent model tester of the network, in simulator seed 20613560 and then on separate launchers.

**Symptom.** With `--start-timeout`, hosts 0 and 2 of three lost their state directories, and started a second job while host 1 was cut off.
Host 0 restarted, reached only host 1, and rejoined the first job, which resumed and exited with 0. That happened in 3 of 3 runs, also on f9e72a1.
The two jobs did not make calls at the same time.

**Probable cause**, not traced. A start timeout lets a majority of the node ranks start a job, and only their stored votes exclude a second one.
The first job waits for a majority, and admits a host that has meanwhile run in the second.

**No fix was tried**, for lack of time.

**Test.** `KnownIssueTakeover.HostsThatHaveLostTheirStateStartNoSecondJob`. It depends on the seed.
