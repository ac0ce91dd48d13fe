# A drain counted the shards on a failed disk

**Found by** an independent model tester of storage.

**Symptom.** Two hosts had all shards. One was quarantined for a failed disk, and the other drained. The job waited for `--recover-timeout` and failed instead of stopping. Nothing was lost.

**Cause.** `keeps_all_input` used only what each launcher had found at its start.

**Fix.** A drain does not count a host that reports a failed disk, or that was evicted for one and has no ranks. Evictions and takeovers still count it, since refusing those would fail the job.

**Tests.** `Policy.ADrainDoesNotCountTheShardsOfAHostWithAFailedDisk` and `Policy.AFailedDiskDoesNotPreventADrainWithoutShards`. The tester's case now gives 143 on all hosts.

**Cost.** The policy does not know which disk has failed. If that host's shards are intact on another disk, the job now stops although it could have continued.

[A probe of the shards](drain-misjudges-a-shard-disk.md) has since replaced this rule.
