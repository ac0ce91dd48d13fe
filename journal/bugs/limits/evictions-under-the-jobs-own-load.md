# The job's own load evicted healthy hosts (M2, S11)

**Found** in the baseline on 64 machines, where a pack with random keys evicted three hosts for a "slow network", and by a
model tester with 60 emulated hosts on each core.

**Cause.** A host counted as slow if its round trip was a multiple of its peers'. In a loop, the peers' idle time limits
that estimate, but a stage samples no load, so all peers seemed idle. When all hosts send to each other, the queue is at
whichever link is slightly slower or gets more bytes. A link with 60% of the others' rate thus had ratios of 3 to 40. In the same
way, an agent that waited behind its own host's threads took that for a pause of the host.

**Invariant.** In a stage, a host is slow only by the factor by which it delivers less than its peers can. Each leader
publishes its `StageWork`, and the probes carry it:

| Measure | Use |
|---|---|
| The bytes a second that it sends or receives | The ratio is at most the peers' rate divided by this. A host that receives ten times the bytes is not slow |
| Its rate while a transfer is in flight: the median over the servers | What a peer could deliver. It needs no saturated peer, and the transfers to a slow host do not lower it |
| Its process's share of the cores | A late agent is no pause while the tasks run. Busy cores, here or at the peers, leave nothing to gain |

A stage that transfers no cells evicts nobody for its round trips. The loop after it still does, within 3 s.

## Measurements
Eight hosts in network namespaces, 19 million rows, links limited to 12 Mbit/s. The link to host 3 has a queue of 150 ms.
One run each; all have the same digest.

| Link to host 3 | d9b79fb7 | Now |
|---|---|---|
| 8 Mbit/s | Named as slow, not evicted | |
| 7 Mbit/s | **Evicted**; the pack takes 44 s | Not even named; 40 s |
| 1.5 Mbit/s | | Evicted; 84 s |

## Wrong guesses
- *Ignore round trips in stages.* A link at a tenth of the rate would make the pack ten times as long.
- *Compare the hosts' throughputs.* The slowest receiver sets the pace of all, so they are equal.
- *Count the share of time with transfers in flight.* It would evict a healthy host that gets more bytes. It was not built.
- *Count bytes when a message ends, and take the median of the latest messages.* Built first. Seven concurrent messages
  took seconds each, so most windows had no bytes, and the healthy host was named again. Towards the end all recent messages went to the slow host, so the peers
  seemed as slow as it, and the link of 1.5 Mbit/s was not evicted in 150 s. Bytes now count as the socket passes them, and each server has one sample.

## Tests
`SlowHost.TheLoadOfAStageEvictsNobody` and `SlowHost.AStageEvictsAHostThatDeliversLittle` simulate whole jobs; `WorkMeter.*`
checks the measures.

## Late agents on 500 machines
There the pack still evicted healthy hosts. The tunnel that carried their traffic is another process, so it delayed the agent without showing in the leader's CPU time. Now a pause costs only what the peers
compute or could deliver in excess of the host. Among hundreds of hosts some host is always in a burst of stolen time, so beyond 64 hosts the slowness must also last 20 ms longer for each further host. A truly slow host is evicted
that much later: by 9 s on 500 hosts.

`SlowHost.ALateAgentEvictsNoHostThatComputesAndDeliversAsMuchAsItsPeers` and `SlowHost.ALargeJobEvictsAHostOnlyOnceItHasBeenSlowForLongerThanABurst` simulate both. No finished
[night on 250 to 1,000 hosts](../../decisions/relays-and-tolerances.md) evicted a host. None had a host that was slowed on purpose.

## What remains
On 64 machines, [a link of 30 Mbit/s was named as slow but not evicted](../../decisions/relays-and-tolerances.md#the-question-for-64-machines).
The steps still judge round trips by the peers' idle time and the loop's measured rate, without the bytes of the output's copies.
Other programs' load is still a fault: 300 emulated hosts on cores that other work filled (a load average of 185 on 32) had 7 recoveries, after silences of
0.4 to 2 s.
