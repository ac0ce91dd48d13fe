# A draining spare with the last copy left during a takeover

**Found by** an independent model tester of storage, who checked [the drain of a spare](drain-with-other-shares.md).

**Symptom.** A spare with the only shards drained while another host was paused for 4 s. The spare left, and the job failed instead of stopping. Nothing was lost.

**Cause.** A stop first takes over the silent host's ranks, and the next coordinator decides the stop again. The new membership omitted the draining spare and cleared
the directive, so nothing kept the spare. The first guess was that its 2 s timeout was too short.

**Fix.** A spare that the directive lists stays in the membership, and its timeout restarts when the directive ends.

**Test.** `RemoteShards.ADrainingSpareWithTheOnlyCopiesStaysDuringATakeover`. The tester's three cases now give 143 on all hosts.

**Cost.** Such a spare stays until the stop. One that no directive reaches still leaves after 2 s, so that SIGTERM ends a host that is cut off.
