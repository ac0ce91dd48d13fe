# A drain misjudged a disk with shards

**Found by** an independent model tester of consecutive nights.

Two hosts had all shards, and one drained. No record was wrong.

| The other host | Symptom | Cause |
|---|---|---|
| Its shard disk returned EIO. Its output was elsewhere or absent, or it was a spare | The job waited for `--recover-timeout` and exited with 1 instead of 143, in 6 of 6 runs | A shard's read error neither sets `has_failed_disk` nor reduces the host's capacity, and a spare does not probe its disk |
| It was evicted, and restarted with a repaired disk | The job stopped with a checkpoint instead of continuing, in 2 of 2 runs | [The drain's check](drain-counted-shards-on-a-failed-disk.md) uses the quarantine record |

**Fix.** The quarantine record says nothing about the disk with the shards, so the policy no longer uses it. Each shard server reads one block a
second with `O_DIRECT`, from its shards in turn, and stays at a shard that fails. The agent reports `has_unreadable_input` while the latest read
has failed, or none has ended for 5 s. A drain does not count such a host. That covers spares, blocked disks, stopped servers and repairs without
a restart. A host whose output disk alone has failed now counts.

| Option | Why not |
|---|---|
| Report the ranks' read errors | A spare reads nothing, and no event shows a repair |
| Probe only when a drain begins | A spare that seems redundant leaves without any directive, so the others would not learn of it |
| Read all events | It doubles the input's traffic |

**Cost.** One `open` and two small reads a second on each host. A drain during a stall of over 5 s can stop a job that could have continued.
The probe finds a failed disk, and a missing file within one pass, but no bad sector among the events.

**Tests.** `RemoteShards.ADrainStopsTheJobIfTheOtherCopiesHaveBecomeUnreadable`, `RemoteShards.AHostDrainsOnceTheOtherCopiesAreReadableAgain`,
`Policy.ADrainCountsTheReadableShardsOfAHostThatWasEvictedForItsDisk` and `InputProbe.*`.
