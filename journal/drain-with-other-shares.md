# A drain removed the last copy of a shard, with shares for other hosts

**Found by** an independent model tester of the operator's tools.

**Symptom.** A host drained with status 143, and the others failed after `--recover-timeout`. Either the shares had been written for more hosts than `--nodes`, or that
host had all shards and the others only their manifest.

**Cause.** The [check before a drain](drain-of-the-last-copy.md) computed the copies from the job's counts of hosts and ranks. It also took any directory that is no share for complete.

**Fix.** A host reports the counts of its manifest. For any other directory it reports whether all shard files are present. The job stops at a checkpoint unless a remaining host has each shard.

**Tests.** `RemoteShards.ADrainStopsTheJobIfTheOtherCopyIsInTheShare*`, `RemoteShards.ADrainOfTheOnlyHostWithAllShardsStopsTheJob` and `RemoteShards.OneOfTwoHostsWithAllShardsDrains`.

**Cost.** One listing of the directory at the start, and one more field in an unreleased format. If every remaining host has only some files of a complete manifest, a drain now stops the
job even if they have all shards together.

**Open.** An independent model tester of the fix found three more drains that remove a last copy. The job then fails instead of stopping, and nothing is lost.
`KnownIssueRemoteShards.*` shows them. No fix was attempted.

| Case | Cause | What a fix needs |
|---|---|---|
| The remaining complete directory has a truncated shard or a dangling link | Only names are compared | Opening every shard, without doing so at each start on a shared file server |
| A spare has the only copies | A host without ranks drains without the check | The check for such hosts too |
| The shares come from conversions with different `--copies` | The greatest count applies to all | Each host's own count in `keeps_all_input` |

**A race in the spare's test.** It saved no checkpoint in 1 of about 110 runs on overloaded cores. A job does not wait for its spares, and a spare that was started
0.1 s late gave the same symptom: the ranks found no copy and failed before the drain. The test now starts hosts 1 and 2 after the spare has joined.
