# A drain removed the last copy of a shard, with shares for other hosts

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host drained with status 143, and the others failed after `--recover-timeout`. Either the shares had been written for more hosts than `--nodes`, or that
host had all shards and the others only their manifest.

**Cause.** The [check before a drain](drain-of-the-last-copy.md) computed the copies from the job's counts of hosts and ranks. It also took any directory that is no share for complete.

**Fix.** A host reports the counts of its manifest. For any other directory it reports whether all shard files are present. The job stops at a checkpoint unless a remaining host has each shard.

**Tests.** `RemoteShards.ADrainStopsTheJobIfTheOtherCopyIsInTheShare*`, `RemoteShards.ADrainOfTheOnlyHostWithAllShardsStopsTheJob` and `RemoteShards.OneOfTwoHostsWithAllShardsDrains`.

**Cost.** One listing of the directory at the start, and one more field in an unreleased format. If every remaining host has only some files of a complete manifest, a drain now stops the
job even if they have all shards together.

## Three more drains removed a last copy
An independent model tester of that fix found them. The job failed instead of stopping, and nothing was lost.

| Case | Cause | Fix |
|---|---|---|
| The remaining complete directory has a truncated shard or a dangling link | Only names were compared | The launcher opens each shard at its start, as it does in a share |
| A spare has the only copies | A host without ranks drained without the check | Its drain counts if the remaining hosts lack a shard, and it stays for the stop |
| The shares come from conversions with different `--copies` | The greatest count applied to all | Each share counts with its own copies and layout |

**Tests.** `RemoteShards.ADrain*` and `Policy.ADrainingSpareStopsTheJobOnlyIfItsShardsAreNeeded`.

**Cost.** With `--nodes`, each launcher opens all shards of a complete directory. I did not time that on a file server. Comparing only sizes would be cheaper, but would accept another conversion's shard.

**Limit.** Opening checks a shard's header and size. Damaged events are found only when they are read, and finding them sooner would read the whole input on each host.
