# A link that drops most datagrams passed the probes

**Found by** the developers, who listed it as a limit; an independent model tester reproduced it. With 90% loss on one link, nobody was
evicted, and ten timeouts ended the replay.

**Cause.** One reply to 50 probes made a link count as working.

**Fix.** A link works once it has answered all its probes so far, or two more than a quarter of them. It is broken after 50 probes without a reply,
or after 300. An agent answers every probe; it had merged those of one tick, so that a slow agent would now have looked like a lossy link.

**Rejected.** A quarter of 50 probes would break about one healthy link in 10,000 at 30% loss each way (computed). A fixed number of probes for
all links would lengthen every recovery.

**Cost.** The verdict on a lossy link takes 6 s. A link with 90% loss passes if its first probe gets through, and is then found after the next timeout.

**A link that passed one probe in three** still counted as working. No threshold on replies helps, because a link with 30% loss each way answers only 49%, and must work.
But the two differ in one direction, with 33% against 70%. So a reply now states how many probes have arrived, and a link also needs three more than 45% of them.
The other end judges the opposite direction. After one lost probe, a healthy link needs about 8 probes instead of 4.

**Tests.** `LinkProber.ALinkThatPassesOneProbeInTenIsBroken`, `ALinkThatPassesOneProbeInThreeIsBroken` and `ThirtyPercentLossBreaksNoLink`.
