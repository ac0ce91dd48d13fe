# The view change: choosing a coordinator at 1,000 hosts

## Problem

Safety is single-decree Paxos and was never in doubt. The difficulty is time. On the cluster a datagram costs its
sender about 0.15 ms and a hop 1.5 ms, so one broadcast to 1,000 hosts takes 150 ms, and the allowance is at most half
of a 2 s timeout. All hosts time out in the same millisecond. If each reports to all, as in the first executable model,
that is a million messages a round.

All figures are simulated time from `tests/unit/protocol/view_change_cluster.hpp`: those costs, 10 µs to receive, and a
socket of 256 datagrams. They are deterministic. None is from real machines.

## Design

- The report is the Paxos promise, which saves a round trip. A decision is six hops: request, prepare, promise, accept,
  accepted, decide. The accept phase cannot be dropped even when all hosts report, because another coordinator may have
  had a proposal accepted with only a majority of the reports.
- A frozen host sends one request to each position of a fixed order in turn. Position p takes over p intervals after it
  froze (an interval is 1/32 of the allowance), unless a coordinator defers that.
- Only a new ballot, a first accept or a heartbeat defers a takeover. A repeated prepare does not, since a coordinator
  that can send but not receive repeats it forever. Heartbeats go only to hosts whose promise has arrived, so they prove
  that the link works in both directions.
- The wait for silent hosts counts from the freeze, not from the ballot. A takeover then costs round trips only.

## Each mechanism by itself

One mechanism removed at a time. Time until the whole majority has decided; "fails" means `kNoQuorum` on a majority.
The loss column is the range over five seeds.

| Variant | 1,000 hosts time out | The same, 10% loss | Lowest 499 of 1,000 down | Lowest 31 of 64 down |
|---|---|---|---|---|
| As built | 404 ms, 10,053 messages | 577–606 ms | 696 ms | 116 ms |
| Broadcast in one go, not in batches of 32 | fails, 34,024 messages | fails | fails | 122 ms |
| Order 0, 1, 2, …, not a stride of 0.618 h | 404 ms | 577–606 ms | fails | fails |
| No heartbeats | 492 ms | 770–792 ms | fails | 116 ms |
| Standbys not asked again during a pass | 503 ms | 764–778 ms | 667 ms | 116 ms |
| Requests not spread by position | 404 ms, 11,280 messages | 563–653 ms | 694 ms | 116 ms |

Batching matters most. A coordinator that sends for 150 ms does not read its socket, loses three quarters of the
replies, and sends no heartbeats.

The takeover timer also grows by one interval for each ballot that a host has seen. At 64 hosts, with a schedule made
for 1.5 ms a hop:

| Actual hop | 20 ms | 30 ms | 35 ms | 40 ms | 45 ms | 50 ms |
|---|---|---|---|---|---|---|
| With the backoff | 242 ms | 309 ms | 375 ms | 403 ms | 444 ms | fails |
| Without | 235 ms | 288 ms | 350 ms | fails | fails | fails |

It costs up to 7% at moderate delays and extends the range by a quarter. It stays, because an overloaded machine is
when a view change happens.

## Wrong guesses

- I expected a livelock without the backoff as soon as a round trip exceeded two intervals (a hop of 16 ms). It takes
  40 ms. The first test for it used 25 ms and would have passed without the mechanism.
- The first version failed at 1,000 hosts with 10% loss: 910 hosts had the decision after 1 s. I blamed the burst of
  requests that overflows a standby's socket, and spread the requests. The table shows that this gains little. The cause
  was a standby whose promise was lost: it got no heartbeats until the second pass, 150 ms later, and took over.
- A single host looped until it had acknowledged its own decision. Under `survivors` one of its lanes can be behind the
  cut, so it never did. The simulator hung on that within its first 2,000 seeds.
- The wait for silent hosts first ended at a fixed time after the freeze. A coordinator whose partition healed later
  proposed on the first quorum of replies, and named three healthy hosts as unreachable; one was evicted (simulator seed
  641536). The wait now also lasts two intervals from the first quorum. No figure in the unit tests at 8, 64 or 1,000
  hosts changed; the tables above were measured before that.

## Not built

- A relay tree would cut a broadcast at 1,000 hosts from 150 ms to about 10 ms, but a dead relay silences its subtree,
  and the repair is the star again. The star fits the allowance at 1,000 hosts with a 2 s timeout. Beyond that, raise
  the timeout.
- Views in lockstep, as in Viewstamped Replication, cost a whole view timeout for each dead candidate, and that timeout
  must cover a broadcast and the wait for silent hosts. The allowance would hold two or three.
- A killed rank takes 13 ms at 8 hosts with the cluster's costs, of which 9 ms is the six hops. The host with the cause
  could coordinate at once and save one hop, but an overflow on all hosts would then start 1,000 broadcasts.

## Open: two hosts that send but do not receive
A million simulator seeds on commit `35ccf2f` had one violation, seed 568535. Host 4 of six is cut off outbound for 18 ms,
and during that time hosts 0 and 4 are cut off inbound permanently. All ranks end with `kNoQuorum` when the allowance of
100 ms runs out, although hosts 1, 2, 3 and 5 are a connected majority. No value or outcome is wrong.

The likely cause, from reading the code and not from a trace: one such host cannot hear higher ballots, so its own stays
low and is rejected. Two of them hear each other and keep raising theirs, and each new ballot resets the majority's
coordinator, which yields to host 0's earlier position. A fix would let a coordinator that has a quorum outbid a ballot
whose owner never reaches its accept phase. It changes the takeover rule, so it needs the million seeds and the history
check again. It has not been made.
