# One hung disk failed the whole replay

An independent model tester of the operator's tools blocked the reads of one host's shards. That host's rank was killed after
`--kill-after`, and could not exit. All four hosts failed at `--recover-timeout`, although the other three had every shard.

## The cause

An agent restarts a rank only after it has reaped it. The agent still responded, so nothing was taken over. A slow host is evicted
only from a running epoch, and only a live rank reported a failed disk.

## The fix

The agent reports the failed disk itself if the exit of a rank makes no progress for `--kill-after`, limited to between 5 and 8 s.
The existing eviction does the rest. A sample counts only if the process has used no CPU time since the previous one and has no
runnable thread, so freeing much memory or waiting for a core does not count. The upper limit fits into the 10 s between the latest kill
and `--recover-timeout`.

Restarting the rank on its own host was rejected: the successor would block on the same disk. A late write of the old process is
no new hazard, since the eviction of a slow disk does not wait for its writes either.

**Cost.** A disk that delays a killed rank for that long and then recovers is quarantined for an hour. The message is that of every failed disk,
"cannot write the output", also after a blocked read.

## Tests

`LocalDisks.AHostWhoseKilledRankCannotExitIsEvicted`. The tester's case now completes, with the eviction 8 s after the kill.
