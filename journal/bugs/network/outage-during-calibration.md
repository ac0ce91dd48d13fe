# An outage during the calibration was kept as the network's latency

**Found by** an independent model tester of the core, on separate launchers in network namespaces.

**Symptom.** Node 0 was cut off for 0.4 s as the job started. Five seconds later, a pause of 1 s timed a call out. After the loss of one host
of three, one survivor could get `kTimeout` and the other `kNoQuorum`. If node 0 had paused for 1 s instead, all survivors got `kNoQuorum`.

**Cause.** `Calibrator` ran once. It took 125 ms as the latency without a reply, and half the pause after a late one. The view change then
reserved half of the timeout. Its timer interval was four hops without a bound, so a ballot could begin after the view change had expired.

**Fix.**

- An attempt repeats its first ping until a peer replies, for up to 2 s. Without any reply the latency is 1.5 ms. Replies after an attempt's
  time limit do not count.
- A second attempt follows one with fewer than three round trips or a median above 30 ms. It counts if it completes over twice as many rounds.
  A slow link completes about as many in both, and keeps the first result.
- The timer interval is at most 1/12 of the view change timeout. So faults in both attempts can shorten the deadline, but not prevent agreement.

**Failed attempt.** The first version took the lesser median of both attempts for each kind of round, and ignored a slow kind that only one had
measured. It passed the tester's 20 cases. But fault-free replays on links of 3 Mbit/s had timeouts in 5 of 16 runs of 30 s, against 0 of 16 before.
The cause was not traced; the retransmission timers probably need the queueing delay that the first attempt includes. The final rule had one
timeout in 24 runs, on cores that other tests shared.

**Cost.** A job on a slow or lossy network starts about 250 ms later. A root without any reply answers no announcements for 2 s instead of 250 ms.

**Tests.** `FormationCalibration.ExcludesAnOutage`, `ExcludesAPauseOfTheRootOrOfAPeer` and `MeasuresSlowLinks`;
`ViewChange.MajorityAgreesWithAnOverestimatedLatency` and `MajorityAgreesOnSlowLinks`. The last has real hops of up to 40 ms, and also failed before.
