# The view change: choosing a coordinator at 1,000 hosts

This design failed on 1,000 real machines, and [overlay-agreement.md](overlay-agreement.md) replaced it. Commit `c10fa27`
still has its code.

## Problem

Safety is single-decree Paxos and was never in doubt. The difficulty is time. On the cluster a datagram costs its sender
about 0.15 ms and a hop 1.5 ms, so one broadcast to 1,000 hosts takes 150 ms, and the view change timeout is at most
half of a 2 s timeout. All hosts time out in the same millisecond. If each reports to all, as in the first executable
model, that is a million messages a round.

All figures are simulated time from `tests/unit/protocol/view_change/view_change_cluster.hpp`: those costs, 10 µs to
receive, and a socket of 256 datagrams. They are deterministic. None is from real machines.

## Design

- The report is the Paxos promise, which saves a round trip. A decision is six hops: request, prepare, promise, accept,
  accepted, decide. The accept phase cannot be dropped even when all hosts report, because another coordinator may have
  had a proposal accepted with only a majority of the reports.
- A frozen host sends one request to each position of a fixed order in turn. Position p takes over p intervals after it
  froze (an interval is 1/32 of the view change timeout), unless a coordinator defers that.
- A host that takes over probes for a quorum before it begins a ballot; see the last section.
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
  commit index, so it never did. The simulator hung on that within its first 2,000 seeds.
- The wait for silent hosts first ended at a fixed time after the freeze. A coordinator whose partition healed later
  proposed on the first quorum of replies, and named three healthy hosts as unreachable; one was evicted (simulator seed
  641536). The wait now also lasts two intervals from the first quorum. No figure in the unit tests at 8, 64 or 1,000
  hosts changed; the tables above were measured before that.

## Not built

- A relay tree would cut a broadcast at 1,000 hosts from 150 ms to about 10 ms, but a dead relay silences its subtree,
  and the repair is the star again. The star fits the view change timeout at 1,000 hosts with a 2 s timeout. Beyond
  that, raise the timeout.
- Views in lockstep, as in Viewstamped Replication, cost a whole view timeout for each dead candidate, and that timeout
  must cover a broadcast and the wait for silent hosts. The view change timeout would hold two or three.
- A killed rank takes 13 ms at 8 hosts with the cluster's costs, of which 9 ms is the six hops. The host with the cause
  could coordinate at once and save one hop, but an overflow on all hosts would then start 1,000 broadcasts.

## Hosts that send but do not receive: the probe

A million simulator seeds on commit `35ccf2f` had one violation, seed 568535. Hosts 0 and 4 of six could send but not
receive, and the other four, a connected majority, ended with `kNoQuorum`. No value or outcome was wrong.

The trace shows ballots 1, 3, 7, 9, 13 and 15 from hosts 0 and 4, which heard each other and took over from each other.
Each ballot reset the majority's coordinator, or restarted its takeover timer with a longer backoff. The first guess was
a rule by which a coordinator with a quorum outbids them. It was not built: most of the time went into deferred
takeovers, while the majority had no coordinator at all.

One seed in a million understated the defect, because the simulator draws at most nine hosts. A sweep on the unit tests'
network drew a random minority of any size, cut off at the freeze or within two intervals of it. The cells count runs
in which a host of the majority had no agreed decision within the view change timeout, before → after:

| The minority | 17 hosts, of 1,000 runs | 64, of 500 | 256, of 100 | 1,000, of 120 | 1,000, timeout 8 s |
|---|---|---|---|---|---|
| Receives only from itself | 0 → 0 | 0 → 0 | 1 → 0 | 6 → 5 | 0 |
| Receives nothing | 6 → 0 | 24 → 0 | 27 → 0 | 56 → 1 | 0 |
| Sends only to itself, or is cut off both ways | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 |
| Is cut off both ways, with 10% loss everywhere | 0 → 0 | 0 → 0 | 0 → 1 | 1 → 8 | 0 |
| The same, 30% loss | 0 → 0 | 1 → 1 | 9 → 13 | 59 → 44 | 7 |

The fix is a pre-vote, as in Raft. A host that takes over first asks who can answer, which changes no promise, and
begins a ballot only when a quorum has replied. Ballot 1 can preempt nothing and skips the probe, so a view change with
host 0 alive is unchanged. Safety does not depend on any of this, and the Spin model already allows any ballot at any time.

The changes in the order in which they were made, at 1,000 hosts:

| Change | Lowest 499 down | Host 0 down | Failures, receives nothing |
|---|---|---|---|
| None | 725 ms | 445 ms | 13 of 40 |
| The probe | 887 ms | 527 ms | 1 of 40; 3 of 100 at 256 hosts |
| A pass begins with the hosts that have replied | 719 ms | 527 ms | The same |
| Heartbeats end after a pass and two intervals without a reply, not after four passes | 719 ms | 527 ms | 4 of 120; 0 at 256 hosts |
| They end after two intervals | 719 ms | 527 ms | 0 of 120 |
| Probes send heartbeats, and a stalled probe waits for h intervals | 757 ms | 543 ms | 1 of 120 |

The last row is for traffic. Probes did not defer each other, so 15 hosts of a minority probed at once: 12,894 messages at
64 hosts, where an existing test allows 6,400. It is now 5,599. Three other remedies failed:

| Remedy | Result |
|---|---|
| The pause between a probe's passes grows 2, 4 or 8 times | 8,707, 7,533 and 7,005 messages. With 30% loss the last two failed in 9 and 17 runs of 500, against 1 |
| A stalled probe is abandoned | With a hop of 20 ms and host 0 down, every probe ended before its first reply, and nothing was decided |
| A stalled probe waits, but passes stay half an interval apart | 1,767 messages at 17 hosts, where the test allows 1,700 |

Each mechanism removed by itself from the final code. Failures and traffic are for a minority that receives nothing,
traffic in parentheses for one that receives from itself:

| Variant | Lowest 499 of 1,000 down | Failures at 64, 256, 1,000 hosts (of 500, 100, 40) | Most messages for each of 64 hosts |
|---|---|---|---|
| As built | 757 ms | 0, 0, 0 | 153 (96) |
| No probe | 556 ms | 23, 25, 13 | 367 (96) |
| Passes in position order only | 921 ms | 0, 0, 1 | 154 (96) |
| A phase stalls after four passes | 757 ms | 0, 3, 1 | 203 (98) |
| Probes send no heartbeats | 724 ms | 0, 0, 0 | 152 (144) |
| Probes pause like other phases | 757 ms | 0, 0, 0 | 369 (155) |

**The price** is a round trip to a quorum when host 0 is lost: about 100 ms at 1,000 hosts, and hidden by the wait for
silent hosts at 64. That is also why partitions with 10% loss got worse at 1,000 hosts. The failures that remain there
are not a livelock: they end with a longer view change timeout, as the last column shows. Those inspected had a
coordinator that was cut off midway, together with 23% to 48% of the hosts.

A probe reply could carry the report and count as the first collection pass. It was not built, because a probe usually
reaches its quorum before it has asked every host.

With the probe, seeds 0 to 999,999 have no violation.
