# Overlapping the waits of a takeover

## Problem
One killed host of 64 cost about 5 s, against a budget of 3 s. The call's deadline (1.44 s) and `--takeover-after` (2 s) ran
one after the other, and then came six blocking writes, the start of the moved ranks and new network paths.

## What was built
`membership_simulator --hosts H --lose ...`, from the loss to the next call. Stores take no time here; they have
[their own page](store-latency.md).

| Hosts | Lost | First datagram to a peer | Before | After |
|---|---|---|---|---|
| 64 | 30 | | 3.62 s | 2.22 s |
| 64 | 0 | | 3.60 s | 2.22 s |
| 1,000 | 0 and 500 | | 3.66 s | 2.30 s |
| 64 | 30 | 200 ms | 3.86 s | 2.22 s |
| 1,000 | 500 | 200 ms | 4.00 s | 2.28 s |

- **The delay counts from the first missed heartbeat,** which gains 1.4 s. Each response has the age of the latest heartbeat of
  each silent neighbor. The latest heartbeat alone would be up to 0.5 s too early with few hosts, so a pause of 1.6 s could
  cost its ranks. The moment at which the detector gives up is 0.6 s too late. All responding neighbors must report the host,
  or one broken link would remove the delay.
- **Paths open during the delay,** which gains one path set-up, 0.24 s above. Removing a host shifts the indexes, so most hosts
  get new peers. Each host predicts the placement from the agreed failure, which needs no message. A wrong prediction, as with a
  spare, costs some pings. Hosts that were just told of a failure could instead use the polls, but the third is the first
  whose list of silent hosts is right.
- **A host whose predecessors are all silent coordinates at once.** The election's 0.18 s used to hide within the delay.
- **No launcher waits for a drained host at the end.** That wait took 0.8 s, and the drain itself 0.04 s. Dropping it for
  lost hosts too failed two tests, in which a partition heals just after the end, so those keep it.

## Hosts that are lost together
On 64 real machines, hosts 20 to 27 stopped at the same instant. Hosts 20 and 27 lost their ranks 0.63 s before the others. A host
whose neighbors are lost too has fewer reported heartbeats, so its estimate is later, and a second membership again needs a quorum
for 0.6 s. A takeover now waits for every delay that expires within 0.6 s of the first. Moving the later hosts early would be
faster still, but a pause shorter than `--takeover-after` could then cost a host its ranks.

| Hosts | Lost, in the simulator | Before | After |
|---|---|---|---|
| 64 | 20 to 27 | 2.86 s | 2.38 s |
| 1,000 | 300 to 499 | 3.00 s | 2.56 s |
| 1,000 | every fifth | 2.42 s | 2.42 s |

## The timeline
Eight launchers with 32 ranks each, on one overloaded machine; one run each. Times are in ms from the failure of the epoch, on a
host that gets ranks (`RANKSCAN_LOG_RECOVERIES=1`).

| | Failure agreed | Placement proposed | Ranks moved | New ranks ready | Epoch started | `recovery_seconds` |
|---|---|---|---|---|---|---|
| Killed 1.6 s earlier | 19 | 635 | 657 | 683 | 708 | 2.55 |
| Drained | 2 | 5 | 12 | 26 | 36 | 0.17 |

What remains is the rule that a quorum must have answered for 0.6 s, which ends about 0.15 s after the delay.

## Not built
- **Starting the backup ranks, and reading their input, before the vote.** Starting them takes 26 ms. A user's program may also
  write files before `connect`, while the rank on the silent host is only paused.
- **Electing a coordinator when a heartbeat is missed** would gain those 0.15 s. Every false suspicion would then write
  to all disks of a running job.
- **Treating an ICMP "port unreachable" as the death of an agent.** It is not authenticated, and a firewall that rejects for
  a second would fail a call that must only be delayed.
- **A last message from the agent of a killed launcher.** That is safe, but the delay for a restarted launcher would still run,
  so with the defaults it gains the same 0.15 s. A killed agent is already noticed at once, because its launcher restarts it.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### When and where ranks move
With `auto`, the ranks of a suspected host move as soon as all other hosts have
answered, unless one of them still receives its heartbeats. So with the replay's defaults, a lost host's ranks move about 0.5 s after the loss. Where early suspicion does not apply, `auto` means `2s`.

For a duration, the silence counts from the host's first missed heartbeat, or from the start of the
recovery if that is earlier. Ranks move only in a recovery, and no earlier than 0.6 s after its start. So a pause that ends
before a call's deadline costs nothing, and with `2s` a lost host's ranks move about 2.2 s after the loss.
If the delays of several hosts expire within 0.6 s, their ranks move together when the last one has expired.

The survivors divide a lost host's ranks into four chunks. These go to four consecutive hosts whose node ranks are far
from the lost host's. So if a rack with up to an eighth of the hosts is lost, no survivor's rank count grows by more
than a quarter. If a chunk's host is lost too, or already has a chunk, the host with the third copy of its shards takes it,
and otherwise the host with the least load. A spare keeps the job's speed
better, because a survivor with two separate blocks of ranks also sends more data.
