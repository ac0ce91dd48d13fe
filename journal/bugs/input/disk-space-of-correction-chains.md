# Chains of corrections needed 19 times the documented disk space (S10)

**Found by** a model tester. The guide says to provide 250 bytes for each trade with a UUID.

**Cause.** Each round of pointer jumping wrote the whole rows of all open links, in two copies, as a checkpoint that stayed until the
end. My first guess was that removing the rounds would suffice. But the parsed rows (129 bytes), the fetched rows (465) and the join's
output (515) exceeded the figure fourfold before the first round. A row's encoding has about 220 bytes, and two UUIDs have 31 bytes of entropy.

**Fix.**
- A link has only indices. The rows of a chain stay in their blocks, and the new stage `fetch corrections` sends them once. A trade
  and its first correction still leave the join as rows, so a feed that corrects each trade once needs no further pass over its blocks.
- A round has two copies, but is no checkpoint (`ShuffleRetention::kCopied`), and is removed when the next has finished.
- The records of all shuffles, and the headers of batches with many amendments, are compressed with zstd.
- A replacement has only the values that it replaces. The hash of a key is computed again instead of being sent.

Peak bytes for each row, over 3 hosts, for 500,000 rows with UUIDs. The mixed night has 40% corrections, 15% cancellations and `--merge-by time`.

| Change, each on top of the previous ones | Chains of 500 | All refer to their trade | One correction each | Mixed |
|---|---|---|---|---|
| None | 4,808 | 1,126 | 892 | 834 |
| Links of indices, removed rounds, frames of 4 KiB | 222 | 196 | 261 | 251 |
| No hashes; frames of up to 64 KiB | 189 | 158 | 232 | 229 |
| Links partitioned by hash, and not by block | 203 | 179 | 258 | 245 |
| Neighbouring links together; a trade's rows stay in its key's partition | 198 | 176 | 242 | 234 |
| The same with 5 million rows | 197 | | 219 | 225 |

The fourth row undoes a mistake. A task and a partition for each block made the links small, but a round then cost blocks × blocks:
20,000 files were unfinished after 60 s, against 9 s before and 14 s now, on a machine whose load varied from 30 to 170. The sizes of
single runs vary by about 10 bytes, because a repeated task stores its block twice.

**Cost.** The chains take 11 s of CPU time instead of 21. The other three inputs took 6.2 to 7.6 s before, and 6.1 to 8.9 s now; frames of
4 KiB took 8.1 to 10.7 s. In a plain night of 24 million rows, `match` takes 14 ms instead of 8. A resume repeats the rounds, whose
results the manual never promised to keep. `kIntermediateVersion` is 9. The margin is small, and it was not measured with thousands of
partitions, whose frames are shorter.

**Tests.** `ResourceUse.ChainsOfCorrectionsFitIntoTheDocumentedDiskSpace`, now with random keys and half the limit, since it has one
host. `IngestStage.AHostThatIsLostWithItsDiskChangesNoEvent/fetch_corrections`. `KeyJoinProperty` checks the results.
