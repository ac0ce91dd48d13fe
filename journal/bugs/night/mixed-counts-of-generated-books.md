# A resume accepted an earlier release's mix of two book counts

**Found by** the model that wrote the [previous check](../storage/state-logs-of-another-division.md), which left it open.

**Symptom.** The previous release could continue or recompute a run of generated events with another `--books`, if `--opening` named those books. A resume of such a directory
exited with 0 if each host had only its share of the shards, or if the wrong records had the right books and only other amounts.

**Cause.** The launcher compared only the books of 256 records, and the checkpoint. It skipped the checkpoint if it lacked a shard, because no other host serves shards before the job starts.

**Fix.** The check now compares every intact record with a sequential replay. It sums the hashes of the stored records, and counts how often each event is stored, so it needs neither
their offsets nor their order. A host whose launcher may have lacked a shard repeats it before the job completes, with the other hosts' shards. So does a host with a new directory of
such a run, which may have continued from a wrong checkpoint.

| Option, not built | Why not |
|---|---|
| Compare the digest in the final read-back | A record's hash depends on its offset, so the ranks would have to exchange the sizes of all extents, and choose among duplicates |
| Recompute each such directory | Its manifest never changes, so every resume and every restarted launcher would discard the output again |

**Tests.** `ChangedInput.AnEarlierRunWhoseRecordsHaveOnlyOtherAmountsIsRefused` and `ChangedInput.HostsWithSharesOfTheShards*`, on directories that the previous release wrote.

**Cost.** Only for such runs: each host reads its directory and replays the events on one core, up to twice. With shares, the refusal comes after the last step, and the job needs every shard
until then. Other runs of generated events with such opening books make one more call. Not timed.
