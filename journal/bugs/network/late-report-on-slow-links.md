# A late rank gave `kNoQuorum` on slow links

**Found by** an independent model tester of the network, on virtual nodes with `--link-delay`. It was a regression of
[the bound on the timer interval](outage-during-calibration.md).

**Symptom.** With a one-way delay of 1/12 to 1/8 of `--timeout`, a late rank gave `kNoQuorum` on all ranks, or a mix with `kTimeout`.
All hosts were live and connected.

**Cause.** The late rank's host freezes on a message, so its report arrives after a round trip. With the bounded interval, the others waited only
for about a third of the view change timeout. Their ballot then excluded the decision without a coordinator, and its four hops ended after the timeout.

**Fix.** A host waits at least a round trip and half an interval for the report of a host that is not suspected. The round trip counts as at most half
of the view change timeout, so an overestimated latency still leaves time for a ballot. Delays of 170, 200 and 230 ms with a timeout of 2 s, and of
25 ms with 250 ms, then gave `kTimeout` on all ranks, in one run each.

**Cost.** If the latency is estimated above about 1/14 of `--timeout`, a ballot without a silent host begins later: after up to 54% of the view change
timeout instead of 33%. That leaves less time for a second ballot.

**Test.** `ViewChange.AllHostsAgreeOnSlowLinksIfOneFreezesOnAMessage`.

## What remains

The calibration reports at most 125 ms, whereas `--link-delay` is known exactly. So the regression remains if a real link's one-way delay exceeds both
125 ms and 1/12 of `--timeout`. `KnownIssueViewChange.AllHostsAgreeOnLinksSlowerThanTheCalibrationLimit` shows that; it was not tried on real processes.
A wait of two round trips was not built: by calculation, it leaves no time for the ballot after a host's loss on links of 125 ms.
