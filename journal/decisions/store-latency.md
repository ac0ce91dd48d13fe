# Slow stores of the durable state

## Problem
The simulator's stores took no time, but a real agent is blocked in `fsync`, often on the disk that takes the job's output.
Each ballot makes every host store a promise. Once a store outlasted the election timeout of about 0.2 s, each election
caused the next, and each new coordinator took the ranks of hosts that were only waiting for their disks.

## Options
64 simulated hosts with the replay's timeouts. One host is killed; the figures are for three seeds, of which one kills
node 0. With stores that take no time, the recovery takes 3.6 s.

| Timeouts include | Every store takes 0 to 1 s | The same on every second host | One host's stores take 2 s |
|---|---|---|---|
| Nothing | 62 to over 200 s, 12 to 16 hosts removed | Not measured | That host is removed at the start |
| The host's own latency | 8 to 12 s, 1 removed | 9 to 15 s, up to 32 removed | That host is removed at the start |
| Also its neighbors', from each message | 10 to 14 s, 1 removed | 10 to 13 s, 1 removed | No recovery within 80 s |
| The greatest of all hosts | 10 to 14 s, 1 removed | 10 to 13 s, 1 removed | 18 to 24 s, 1 removed |

The latency travels in statuses, polls and memberships, as one byte. All hosts need the same value: otherwise those that
are far from a slow host start the epoch without it, and the first call times out. For the same reason a host reports that
it is ready only after it has stored the membership. Without that, three hosts formed 28 epochs in 140 s.

The last row was released. Its cost was that one slow disk slowed each recovery, including the one that evicts that host.

## Stores in the background (kept)
We had rejected a second thread because every vote, and the start of the ranks, would need its own wait for a particular
write. The second half of that was wrong. A host that loses an unstored membership is like one that never received it, which
the protocol already tolerates. Only these wait for a write:

- **A vote.** A response counts as a promise or an acceptance only if the stored state has it. If the write takes more than
  20 ms, the host responds without the vote, and again with it. So it is never silent, and no timeout depends on a disk.
- **An agent's first store and a retirement,** which still block. Neither happens in a running job.
- **The first membership on its builder, and the outcome before an exit.**

| A takeover | Blocking | In the background |
|---|---|---|
| Writes in turn | 6, on the slowest host | 4, on the fastest majority. The first overlaps the takeover's delay, and the third the start of the moved ranks |

With stores of 30 s on just under half of 64 simulated hosts, the coordinator included, a recovery from a killed rank takes
less than 0.2 s (`SlowDisk.*`). The store of a placement waits 20 ms for the next promise, so that the two share one write.

The wait of 20 ms first applied to replacements too. A duplicate's messages then failed each epoch, and the recovery was
complete before its response arrived: 3,400 epochs in 70 s, in one seed of 4,200.

Overwriting two slots in place would replace the two `fsync` calls of a write by one `fdatasync`. We did not build it: a
write took about 10 ms on a loaded development machine.
