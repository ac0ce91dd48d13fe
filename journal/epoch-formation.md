# Forming epochs

## Problem
Start-up, `split` and `recover` all need the hosts of a communicator to agree on addresses, ports and layout, with no
disk, although any host (the first one too) can be replaced at another address in between.

## Design, and the options rejected
These were decided by argument; only the chosen design was built and measured.

- **Announcements go straight to the lowest host.** A tree for this direction needs addresses that nobody has at
  start-up. The retransmission interval grows to 2 ms a host, which bounds the root's load at 500 messages a second.
- **The roster goes down a tree of fan-out 32, readiness comes up, and a start signal goes down.** Starting ranks on
  receipt of the roster is one wave shorter, but on a network that delays first packets by seconds, early hosts would
  spend their first call's timeout waiting for late ones. A host whose parent died gets the roster from the root, in
  answer to its next announcement, and starts by itself after a timeout.
- **Incarnations are random, not ordered.** Ordering by wall-clock time fails under clock skew. A set of retired
  incarnations lets a delayed message of a dead agent retire the live one. Instead each message names the receiver's
  incarnation and the sender's roster generation. That costs one round trip at start-up, and also excludes datagrams of
  an earlier job with the same key file.
- **One message serves as configuration and as history.** A host adopts a roster that lists its incarnation. Any other
  roster only tells a replacement the generation, lanes and costs to keep, so any survivor can serve it.
- **The old epoch is dropped when the next is adopted.** A roster proves that all ranks have left the old epoch, so a
  linger time is needed only at the end of a communicator.
- **The linger time counts from the first departure on any host.** Counting from a host's own finish makes the last host
  wait the whole time for a root that has already left.
- **A host out of restarts is represented by an agent without ranks.** The launcher needs no second channel to tell the
  other hosts, on virtual or real nodes.
- **Costs are measured only between machines, or with an emulated delay.** On plain loopback the defaults apply, so that
  `rankscan plan` predicts what `bench` runs.

## Measurements
Datagrams for the first epoch and the following idle minute, in the simulated network of `tests/unit/formation`, without
loss, at 60,000 bytes a datagram, calibration (270) included:

| Hosts | 16 | 256 | 1,000 |
|---|---|---|---|
| Datagrams | 392 | 2,319 | 8,295 |

The roster has 48 bytes a host, so its bytes grow as h²: at MTU 1500 and 1,000 hosts, each host receives about 35
fragments. Fragments are keyed by the message's hash, so retransmissions complete one another; the tests form 70 hosts
at 30% loss.

## What was wrong at first
- When node 0 timed out, the other hosts reported only "rank 0 exited with status 1". The reason now travels with the
  departure.
- A host with a wrong key waited 5 s, and then lingered 5 s more for a root that could never answer.
- A sub-communicator whose member was killed was never freed, because it waited for all local members to close it.
- Killing random ranks and agents (about 200 kills in 12 s, 3% loss, a split in each epoch) stalled one run of three.
  A rank had died between the all-gather of a split and the sub-communicator's formation. Its replacement waited in
  `connect` and the others in `split`, until the recover timeout. A transient failure of the job's communicator now fails
  splits in progress.
- The same test then ended three runs of eight with "host 2 has been replaced". A restarted agent had learned roster g,
  and roster g + 1 was built from its dead predecessor's announcement. Now only a former member concludes that it was
  replaced.

After these fixes, 16 such runs with about 3,200 kills in all had no stall, no error and no wrong prefix.

## The bytes of the roster
Every host needs every address, because any host may coordinate a view change. So each host receives 48 h bytes, and the
sum over hosts stays 48 h². The question is whether one host sends more than its 32 children's share. It did: a parent
repeated the roster to each child that had not acknowledged it, and the root answered every announcement that crossed the
roster with a copy.

Bytes that agents sent until their ranks started, counted with temporary counters at the socket, on 1,000 virtual nodes
with a link delay of 2 ms; three runs each, on a shared machine:

| | Rosters from host 0 | Bytes from host 0 | Rosters in all | Bytes in all |
|---|---|---|---|---|
| Before | 58 | 6.5 to 6.7 MB | 1,593 to 1,711 | 82 to 87 MB |
| After | 32 | 5.2 to 5.4 MB | 999 | 53 MB |

About 3.5 MB of host 0's bytes are calibration, which does not grow with h. It received 0.53 MB. In the simulated network,
where the first datagram to a peer takes 2 s, the busiest host sent 999 rosters (48 MB) before and 32 after.

A parent now repeats only a ping, and sends the roster again if the pong has the old generation. The root leaves listed
hosts to the tree for a quarter of the start timeout, so the children of a dead host wait that much longer. A smaller
fan-out would add a level of slow first datagrams, and sending differences would not help the first epoch.

Two more findings at this size:

- The paths to hosts 0 and 1 were kept warm as those of the first coordinators, but the second one is host 619.
- The root is also the first coordinator, and it answered the announcements of recovering hosts in the middle of its
  broadcast of the decision. Hosts now wait 0.3 ms for each host beyond 32. On 1,000 launchers on one machine that changed
  nothing (the last report after 1.95 s without, 1.97 s with), because there a send is cheap and the reports wait for a core.
