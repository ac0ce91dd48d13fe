# A drain prevented the eviction of a failed disk

**Found by** earlier fault testing, which reported it for four hosts with shards.

**Symptom.** One host drained, and another host's `fsync` failed in the drain's checkpoint. The first exited with 143, and the others with 1 and nothing saved.
That happened in 4 of 4 runs on separate launchers. The shards were a wrong guess: one of those runs had generated events.

**Cause.** The coordinator decides a drain first, and did not consider the eviction that had to follow. Two of four hosts are no majority, so the host with the failed
disk kept its ranks. With two copies of each shard, the drain can also remove the copy that the eviction needs.

**Fix.** The coordinator refuses a drain if the failed disks can be evicted now, but not together with the draining hosts. It then evicts them as in any stop,
in which a draining host's shards count. The coordinator of the next membership decides the drain again. The four runs now give 143 on all hosts, with a snapshot.

| Option | Why not |
|---|---|
| Always evict first | It adds a move before a drain that has a deadline, in cases that already work |
| Count a draining host's shards in every eviction | It was built, but [the second placement of a stop](../termination/stop-with-a-blocked-disk.md#blocked-reads) includes it |

**Limit.** A disk that fails after the drain's move still fails a job that cannot spare another host, as the manual says.

**Tests.** `LocalDisks.ADrainStopsTheJobIfAnotherHostsFsyncFailsInIt`, `Policy.AFailedDiskIsEvictedBeforeTheDrainOfTheOtherCopyOfItsShards` and
`Policy.ADrainPrecedesAnEvictionThatRemainsPossible`.
