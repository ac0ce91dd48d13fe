# A job waited for a host that it had quarantined

**Found by** a model tester of the limits (S1), on 64 machines (M2), and in the journal (J22).

**Symptom.** A job of two hosts quarantined one for its crashes, and then failed for lack of a second copy. Another waited
26 s for the files of hosts that it had evicted as slow.

**Cause.** A required move took only idle hosts without a quarantine.

**Fix.** If there is no other idle host, it recalls those that were evicted for crashes or slowness. A recalled host is not
evicted for those reasons again until its quarantine would have ended, so `--max-restarts` still ends a crash loop.
The [decision](../../decisions/release-of-draining-hosts.md) says why an eviction does not ask first.

**Tests.** `DataSetFault.TheJobDoesNotWaitForTheQuarantineOfAHostWithFiles`, and
`IdleHosts.AQuarantinedHostGetsRanksOnlyIfTheJobNeedsItAndThenKeepsThem`, which replaces a test of the wait.

**Cost.** Such an eviction is undone by a second recovery. The recall of a slow host was not run on a cluster.
