# Open: a drain misjudges a disk with shards

**Found by** an independent model tester of consecutive nights.

Two hosts had all shards, and one drained. No record was wrong.

| The other host | Symptom | Cause |
|---|---|---|
| Its shard disk returned EIO. Its output was elsewhere or absent, or it was a spare | The job waited for `--recover-timeout` and exited with 1 instead of 143, in 6 of 6 runs | A shard's read error neither sets `has_failed_disk` nor reduces the host's capacity, and a spare does not probe its disk |
| It was evicted, and restarted with a repaired disk | The job stopped with a checkpoint instead of continuing, in 2 of 2 runs | [The drain's check](drain-counted-shards-on-a-failed-disk.md) uses the quarantine record |

**No fix was tried**, for lack of time.

**Tests.** None. The policy's fixture cannot express either case, because a host's response has no field for it.
