# The interfaces that storage, input and the loop share

Three redesigns ran side by side, and later work builds on all of them. These contracts were fixed on paper first, so that each stored format changes
once. A paragraph marked *planned* described no code at that time. [Partitions](partitions.md) and
[data sets](tasks-and-data-sets.md) have been built since.

## Partitions
A **partition** is a logical rank. Output and shards are addressed by (step, partition), and their manifests store the partition count.
A loop [takes](partitions.md) `partition_count`, process r of p runs the partitions from ⌊P·r/p⌋ up to ⌊P·(r+1)/p⌋, and the canonical tree is that of P. Addressing by rank would
have needed a second migration; addressing by event offset would exclude programs whose records have no offset.

## The data set
*Planned:* an immutable map from (step, partition) to opaque bytes, with a step count, a partition count, a fingerprint, and metadata of the program.

| Operation | Contract |
|---|---|
| `write(step, partition, bytes)` | On any host. Equal writes may repeat; the library sends the bytes to the hosts that store the partition |
| `commit()` | Collective. It returns the fingerprint once every range has its copies. Before it, the set does not exist |
| `read(step, partition)` | On any process, from the nearest intact copy. It may wait for a host, and never returns unverified bytes |

The fingerprint enters a run's identity. The replay's shards are the first instance: their blocks are checksummed and addressed in this way, and only their content
is particular to trades.

## Events and records
An event has a kind, a book, a quantity, a price and an optional declared fee. Its **annotations** are the source row, the key, the time and the kept columns. They are
stored column-wise beside the events, because a replay without an export must not read them: they are several times as large as the event.

A record has the event's index, the book, the kind, the leg, and the book's position, cash and fees. The digest hashes those 64 bytes, whatever the stored encoding. Storage
treats output as opaque bytes, and the manifest's metadata names the encoding. So a new record encoding needs no new storage format.

## Stages of the input
Each stage is a function of batches and of summaries that merge, without global state, so that it can run on many hosts: parsing needs a byte range and its quote
state; the key join needs the rows of one range of key hashes; order and currency are a scan over ranges.

## Bulk transfer
Requests over the encrypted TCP streams are idempotent, and name an object, an offset and a length. The reply to a write means that the bytes are synchronised. The night's shuffle and
long vectors are to use the same streams.

The first plan had one server in each launcher, with a service byte for shards, replicas and the shuffle. Replicas are served by the first rank of each directory instead: only ranks know the
directory's path and mounts, and a job under another launcher has no rankscan launcher. The price is that a host without ranks cannot store a replica.
