# A lost host gives `kNoQuorum` on slow links (open)

**Found by** an independent model tester of the core, with real launchers and a router that delays packets. The previous release has it too.

**Symptom.** After the loss of one host, the survivors get `kNoQuorum`, or a mix with `kTimeout`. With a timeout of 2 s, that happened in 4 of 4 runs at a one-way delay of 120 ms,
1 of 4 at 100 ms, and 0 of 4 at 80 ms. In the simulator it begins at 105 ms with 3 hosts, 115 ms with 8, and 80 ms with 16. No result is wrong.

**Cause.** The view change gets at most half of the timeout, and its timer interval at most 1/12 of that: 83 ms. A ballot is replaced after three intervals without a change, which is
less than a round trip and the send spacing. This is the simulator's trace of 3 hosts at 120 ms:

| Time | Event |
|---|---|
| 120 ms | Both survivors have both reports. |
| 203 ms | Host 0 begins a ballot. |
| 365 ms | Host 1 promises. That answer cannot arrive before 485 ms. |
| 453 ms | Host 0 abandons the ballot, and begins round 1. |
| 855 ms | Host 1 has the promises of round 1, and proposes. |
| 937 ms | Both hosts give up. |
| 1,105 ms | Host 1 has both votes. |

The tester also saw `kNoQuorum` for a late rank on 12 hosts, at 100 ms with a timeout of 1 s. That case was not traced.

**No fix was attempted.** A ballot that waits at least a round trip would help in this trace. But the two latest changes of these timers
[each had a cost](late-report-on-slow-links.md), and the latency can be overestimated. A longer `--timeout` lengthens the interval.

**Test.** `KnownIssueViewChange.MajorityAgreesOnLinksOf120Milliseconds`.
