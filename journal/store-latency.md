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
| The greatest of all hosts (kept) | 10 to 14 s, 1 removed | 10 to 13 s, 1 removed | 18 to 24 s, 1 removed |

The latency travels in statuses, polls and memberships, as one byte. All hosts need the same value: otherwise those that
are far from a slow host start the epoch without it, and the first call times out. For the same reason a host reports that
it is ready only after it has stored the membership. Without that, three hosts formed 28 epochs in 140 s.

The cost is that one slow disk now slows each recovery, instead of removing its host. A store on a second thread would keep
the agent responsive, and need no longer timeouts. We did not build it, because every vote, and the start of the ranks,
would then need its own wait for a particular write.
