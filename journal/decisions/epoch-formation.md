# Forming epochs

Recoveries no longer go through the lowest host: [takeover.md](takeover.md) has the present design. Start-up, the
encoding and path warming still work as described here.

## Problem
Start-up, `split` and `recover` all need the hosts of a communicator to agree on addresses, ports and layout, with no
disk, although any host (the first one too) can be replaced at another address in between.

## Design, and the options rejected
These were decided by argument; only the chosen design was built and measured.

- **Announcements go straight to the lowest host.** A tree for this direction needs addresses that nobody has at
  start-up. The retransmission interval grows to 2 ms a host, which bounds the root's load at 500 messages a second.
- **The membership goes down a tree of fan-out 32, readiness comes up, and a start signal goes down.** Starting ranks on
  receipt of the membership is one wave shorter, but on a network that delays first packets by seconds, early hosts would
  spend their first call's timeout waiting for late ones. A host whose parent died gets the membership from the root, in
  answer to its next announcement, and starts by itself after a timeout.
- **Incarnations are random, not ordered.** Ordering by wall-clock time fails under clock skew. A set of retired
  incarnations lets a delayed message of a dead agent retire the live one. Instead each message names the receiver's
  incarnation and the sender's membership generation. That costs one round trip at start-up, and also excludes datagrams of
  an earlier job with the same key file.
- **One message serves as configuration and as history.** A host adopts a membership that lists its incarnation. Any other
  membership only tells a replacement the generation, lanes and costs to keep, so any survivor can serve it.
- **The old epoch is dropped when the next is adopted.** A membership proves that all ranks have left the old epoch, so a
  linger time is needed only at the end of a communicator.
- **The linger time counts from the first exit of a rank on any host.** Counting from a host's own finish makes the last
  host wait the whole time for a root that has already left.
- **A host out of restarts is represented by an agent without ranks.** The launcher needs no second channel to tell the
  other hosts, on virtual or real nodes.
- **Costs are measured only between machines, or with an emulated delay.** On plain loopback the defaults apply, so that
  `rankscan plan` predicts what `bench` runs.

## Measurements
Datagrams for the first epoch and the following idle minute, in the simulated network of
`tests/unit/protocol/membership`, without loss, at 60,000 bytes a datagram, calibration (270) included:

| Hosts | 16 | 256 | 1,000 |
|---|---|---|---|
| Datagrams | 392 | 2,319 | 8,295 |

The membership then had 48 bytes a host, so its bytes grew as h²: at MTU 1500 and 1,000 hosts, each host received about 35
fragments. Fragments are keyed by the message's hash, so retransmissions complete one another; the tests form 70 hosts
at 30% loss.

## What was wrong at first
- When node 0 timed out, the other hosts reported only "rank 0 exited with status 1". The message now carries the
  termination reason.
- A host with a wrong key waited 5 s, and then lingered 5 s more for a root that could never answer.
- A sub-communicator whose member was killed was never freed, because it waited for all local members to close it.
- Killing random ranks and agents (about 200 kills in 12 s, 3% loss, a split in each epoch) stalled one run of three.
  A rank had died between the all-gather of a split and the sub-communicator's formation. Its replacement waited in
  `connect` and the others in `split`, until the recover timeout. A transient failure of the job's communicator now fails
  splits in progress.
- The same test then ended three runs of eight with "host 2 has been replaced". A restarted agent had learned membership g,
  and membership g + 1 was built from its dead predecessor's announcement. Now only a former member concludes that it was
  replaced.

After these fixes, 16 such runs with about 3,200 kills in all had no stall, no error and no wrong prefix.

## The bytes of the membership
Every host needs every address, because any host may coordinate a view change. So each host received 48 h bytes, and the
sum over hosts was 48 h². The first question was whether one host sent more than its 32 children's share. It did: a
parent repeated the membership to each child that had not acknowledged it, and the root answered every announcement that
crossed the membership with a copy.

Bytes that agents sent until their ranks started, counted with temporary counters at the socket, on 1,000 virtual nodes
with a link delay of 2 ms; three runs each, on a shared machine:

| | Memberships from host 0 | Bytes from host 0 | Memberships in all | Bytes in all |
|---|---|---|---|---|
| Before | 58 | 6.5 to 6.7 MB | 1,593 to 1,711 | 82 to 87 MB |
| After | 32 | 5.2 to 5.4 MB | 999 | 53 MB |

About 3.5 MB of host 0's bytes are calibration, which does not grow with h. It received 0.53 MB. In the simulated network,
where the first datagram to a peer takes 2 s, the busiest host sent 999 memberships (48 MB) before and 32 after.

A parent now repeats only a ping, and sends the membership again if the pong has the old generation. The root leaves listed
hosts to the tree for a quarter of the start timeout, so the children of a dead host wait that much longer. A smaller
fan-out would add a level of slow first datagrams, and sending differences would not help the first epoch.

Two more findings at this size:

- The paths to hosts 0 and 1 were kept warm as those of the first coordinators, but the second one is host 619.
- The root is also the first coordinator, and it answered the announcements of recovering hosts in the middle of its
  broadcast of the decision. Hosts now wait 0.3 ms for each host beyond 32. On 1,000 launchers on one machine that
  changed nothing (the last report after 1.95 s without, 1.97 s with), because there a send is cheap and the reports
  wait for a core.

## Formation at 1,000 hosts, with the cost of a send
The counts above left out time, path warming and recoveries. The simulated network now charges 0.15 ms for each sent
datagram and 1.5 ms a hop, an agent reads at most 256 datagrams between ticks, and each host warms the paths to the first
two coordinators and ten peers. Receiving is free and socket buffers are unlimited. All figures are for MTU 1500, 4 ranks
a host and no loss unless stated; bytes exclude the 52 of encryption.

| Scenario | | Time (ms) | Bytes in all | Datagrams | Busiest sender | Busiest receiver |
|---|---|---|---|---|---|---|
| Start-up, all at once | before | 1,846 | 53.9 MB | 96,393 | 2.8 MB | 1.7 MB |
| | after | 853 | 13.2 MB | 48,929 | 1.9 MB | 0.5 MB |
| All recover at once | before | 918 | 52.1 MB | 85,755 | 1.9 MB | 824 kB |
| | after | 180 | 0.71 MB | 6,025 | 98 kB | 198 kB |
| One replacement arrives; the others wait | before | 776 | 51.5 MB | 81,803 | 1.8 MB | 256 kB |
| | after | 40 | 0.46 MB | 4,096 | 20 kB | 11 kB |
| The root restarts; all recover at once | before | 2,467 | 185 MB | 210,860 | 2.5 MB | 133 MB |
| | after | 484 | 1.3 MB | 10,121 | 226 kB | 655 kB |

The guess was that the membership's size was the whole problem. The model showed three more:

- **Warming paths took as long as the membership.** At every epoch all hosts pinged both coordinators, which need 150 ms to
  answer, and repeated the pings after 20, 60 and 140 ms.
- **A restarted root asked every announcing host for the membership**, once for each repeated announcement: 133 MB.
- **Calibration measured the root's own queue.** With a simultaneous start no pong got through the repeated announcements
  in time, and the job pinned a latency of 125 ms instead of 1.65 ms, for its plans and its view change timeout.

Each change by itself, against the first row:

| Change | Start-up (ms) | One replacement (ms, bytes in all) | Root restart (ms, bytes received) | Kept |
|---|---|---|---|---|
| None | 1,846 | 776, 51.5 MB | 2,467, 133 MB | |
| Columns as run-length encoded differences | 1,591 | 517, 11.7 MB | 2,021, 27 MB | yes |
| Only the changes since the previous membership | 1,846 | 436, 4.8 MB | 2,124, 133 MB | yes |
| Warm paths outlive the epoch | 1,846 | 358, 49.1 MB | 2,468, 133 MB | yes |
| At most 4 requests for the membership in 20 ms | 1,846 | 776, 51.5 MB | 1,710, 4.1 MB | yes |
| First repeated announcement after 0.15 ms a host | 1,290 | 776, 51.5 MB | 1,510, 50 MB | at 0.3 ms |
| Fan-out 10 | 1,549 | 474, 51.4 MB | 2,175, 133 MB | no |

- **Encoding.** An entry had 4 bytes of identifier, 8 of incarnation, 18 of address, 16 of layout and 2 of port. It now
  takes 8.9 bytes with consecutive addresses, and 11.7 with addresses scattered over a /16 network and 4,096 ranks. One
  generic codec covers all three tables. A run is at most 128 bytes long, so a decoder's memory stays proportional to its
  input.
- **Changes only.** The root builds a membership only from hosts that have the previous one, replacements included, so no
  negotiation is needed. The update takes 196 bytes for one replaced host. It names its base; a child that lost it or has
  another base stays silent, and the existing ping makes its parent send the whole membership.
- **The announcement interval.** With the other changes, 0.15 and 0.3 ms a host gave 1,178 and 860 ms for a root restart.
  Counting the root's answer to an announcement as a warm path brought that to 484 ms. Under a foreign launcher and in a
  sub-communicator the timers had not scaled at all, because the host count was 0; they now use an estimate.
- **Calibration.** The longer interval alone still gave 125 ms if a send costs 0.5 ms. The root now also answers no
  announcement while it measures.

The longer interval costs time under loss: a lost announcement costs 300 ms, and one that is lost twice 900 ms. At 2% loss
(one seed) the four scenarios took 1,517, 1,043, 228 and 741 ms, against 2,148, 1,073, 857 and 2,631 ms. With the old
interval and the other changes, the second took 412 ms.

### Rejected
- **A smaller fan-out.** Once an update is one datagram, fan-outs 32, 10 and 4 take 40, 37 and 43 ms. If the first datagram
  to a peer takes 2 s, the first epoch takes 6.7, 8.6 and 10.6 s from the membership on (measured with the next option on).
- **Repeating warm-up pings only every 0.3 ms a host.** It shortened the first epoch from 331 to 181 ms after the
  membership, but at 2% loss lengthened it from 332 to 1,121 ms, and a replacement from 112 to 390 ms.
- **Pipelining fragments through the relays** (not built). It can save at most one level's 7 fragments for 32 children,
  34 ms, and only at start-up.
- **Leaving out what the host list gives** (not built). There is no such list: a host knows only the rendezvous address.
  The layout follows from the rank count, but already takes about 1 byte a host.
- **Sending a host only the entries that it needs** (not built). A host would need about 45 of 1,000. But a coordinator
  would then have to fetch addresses during a failure, from hosts that may be the failed ones.
- **Shorter incarnations** (not built). They are 8 of the 9 bytes, and they are the protection against replayed messages.

### What remains
Any host can coordinate a view change, so each must learn h addresses once: with arbitrary addresses, the first epoch's
total cannot be below a constant times h². That is 9 to 12 MB here, or 7 to 9 datagrams for each host. A recovery's total
is h times the size of the update, which keeps a term of 0.03 bytes a host for the ports (2 bytes with ephemeral ports).
At 250, 1,000 and 4,000 hosts, one replacement cost 0.12, 0.46 and 2.5 MB. The root still answers h announcements: 150 ms.

Other traffic between hosts, from reading the code unless a count is given:

| Traffic | Growth |
|---|---|
| Calibration | Constant, once: about 1.3 MB at MTU 1500 and 3.5 MB at 60,000, cut off after 250 ms |
| First warm-up | h log h. The second coordinator answers every host: 2,300 pongs, or 22,000 if first datagrams take 2 s |
| Keep-alive pings | About 12 a host in 10 s. Each of the two coordinators answers h in 10 s |
| View change | Four broadcasts of at most 1,200 bytes from the coordinator; heartbeats to 16 hosts; a host asks one other at a time |
| The replay's restart, and its final report | Ordinary collectives whose size is independent of h. Launchers exchange nothing |
| The end of a communicator | One announcement from each host, and a release to each |
| `split` | An all-reduce of one entry a rank, so its total grows at least as h times the rank count |
| The root's answer to a waiting host | Constant size, but it scans all hosts to name the missing ones: h² map steps in all |

On one shared machine, 256 launchers on 8 cores showed no clear difference: a replacement started in 0.77, 0.27 and 0.24 s,
against 0.46, 0.35 and 0.36 s before, in alternating runs. There a send is cheap, and the processes wait for cores.

A new property of the fuzzer, that decoding and encoding restore the bytes, failed once and not again on the same input.
The encoder copied 16 bytes of padding in the plan settings and the one byte of an empty message, both uninitialized. They
are no longer sent.
