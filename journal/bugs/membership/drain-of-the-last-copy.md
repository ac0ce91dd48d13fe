# A drain removed the last copy of a shard

An independent model tester of the operator's tools drained a host while the other copy of one of its shards was missing. The drain
succeeded, and the remaining hosts failed after `--recover-timeout`.

The coordinator assumed that each responding host stores the share of its node rank. A host now reports whose share it has, or none if
it could not use one of its shards at its start. The job then stops at a checkpoint instead of draining. One missing shard thus also
prevents drains that would not need it; a list of shards in every response would avoid that cost. A shard that disappears after the
start is not reported.

Test: `RemoteShards.ADrainStopsTheJobIfTheOtherCopyOfAShardIsMissing`. Without the fix, its small job drained and even completed.
