# Replacing lost copies of shards

## The problem
A shard had its three copies only at the start. When hosts were replaced one at a time by spares with empty disks, some shard had lost all three after six
losses, and the job waited until its timeout.

## Options
| Option | Result |
|---|---|
| Hosts poll each other's inventories | Exact, but h² requests after each change of the membership. Not built |
| The membership records who has each copy | A drain could count on every copy, but each copy needs a vote. Not built |
| Ranks keep the chunks that they read | Only the remaining steps, no annotations, and only on the host that has the rank. Not built |
| **A function of the host list** | A lost host's copy goes to the live host with the least hash of (shard, host). No message decides anything, and readers know whom to ask |

A copy is fetched as bytes, so it keeps its annotations and its format version. Two conversions can give a shard different bytes, so each request after the first names the hash of the
header. The file has no name until it is verified, which leaves nothing behind when the server is killed at the job's end.

A replacement with a node rank announces that rank's share at once, and its input probe fails until the share is complete. A drain thus counts on it at the right time without a new message.

## Result
Eight hosts in network namespaces lost one host with its disk every 3 s, for a spare with only the manifest. After 20 losses no rank had waited for a shard, and the job
ended with the right records, 13 s after the last loss. Release 0.3 failed the same run after 15 losses with ten consecutive timeouts, which has another cause, so that run shows nothing about its shards.

## What remains
A drain does not know the hashed copies, so it stops the job once a shard has no copy in any share. A directory with all shards is not copied. A damaged file is not replaced. The function assumes that
host i has share i.
