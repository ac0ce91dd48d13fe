# Gathered shares could not be converted

**Found by** an independent model tester of the reader's fixes. Shards that were gathered from all hosts were refused with "identifiers is missing", since no partial share had that file.

It now accompanies each copy of shard 0, so any shares that have all shards have it too. A copy in every share was considered, but the file grows with the whole input.
Converting without it would lose the check for overlapping files.

Cost: the hosts of shard 0 store the file. Test: `RowListTest.GatheredSharesCanBeConverted`.
