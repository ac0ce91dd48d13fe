# The status of a running job

## The problem

A running job showed nothing without a terminal, and a host that was 20 times slower was never reported. The straggler
summary compared the ranks within one host, and ignored a sample in which most of them were late, which is exactly what a
slow host looks like.

## Finding the slow host

| Signal | Verdict |
|---|---|
| The step that each host has reached | Useless: every scan synchronizes, so all hosts are within two batches |
| Whose message a host waits for | It blames the parent in the plan, not the cause, and needs a trace through all rounds |
| Timing each wait in the ranks | It adds clock reads to the step's critical path |
| The agent samples whether all its ranks are blocked on other hosts | Kept. The agent already samples every 50 ms, and the ranks do nothing |

Two corrections make the sample right for a starved host, whose ranks look blocked although their messages have arrived. An
unread datagram in an endpoint's socket counts as busy, and so does the time for which the agent itself was not scheduled.
A host behind a slow link waits like all others, so round trip times are a second signal. Each host takes the least of three
to different neighbors, or the neighbors of a slow host would name themselves too.

A busy share means nothing by itself: in a replay that is limited by computation all four hosts showed 79 to 97%. With one
host's ranks stopped for 95 ms of every 100, it showed 100% and the others 0 to 1%. Host 0 logged the slow host 5.4 s after
the slowdown began with the default window, and 4.2 s after it in lockstep (one run each, on one machine).

[Slow hosts](slow-hosts.md) has the thresholds that replaced the first ones, once a finding could evict a host.

## Getting the whole job's view

| Option | Cost at 1,000 hosts, computed |
|---|---|
| The client asks every host | 1,000 idle paths from one machine, at the 2 ms each that broke the old view change |
| All hosts gossip the whole table | 15 kB for each host and refresh, whether or not anybody asks |
| The table on demand along a binomial tree, and only the four slowest hosts by gossip | Chosen: two small datagrams a second from each host, and at most ten peers for a query |

A slow host does not broadcast its finding, because 200 slow hosts would then flood everyone. A tree would lose a dead
host's subtree just when the status matters, so a parent takes over the children of a host that is silent for a second. The
messages use the control channel and not the heartbeats, so that they work without an epoch and cannot affect failure
detection.

## Libraries

Debian ships prometheus-cpp only as shared libraries, and the command is linked statically for its start-up time. The
endpoint therefore uses libevent's HTTP server, in a thread of its own, and formats its few metrics itself. Logging uses
spdlog's headers. Without `--log-format` the lines stay as released, because scripts match them.
