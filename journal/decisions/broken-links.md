# Broken links between live hosts

## The problem

One broken link failed the whole job. Both of its hosts reached a majority, so both answered every poll and kept their
ranks, and each new epoch timed out again. On five hosts the step loop failed after ten timeouts, 27 s after a two-way
fault and 14 s after a one-way fault, and advised a longer timeout.

## Finding the link

Only the last option was built. The others were rejected from the source.

| Signal | Verdict |
|---|---|
| The overlay's heartbeats, as Rapid uses its observers | They cover 11 of a host's 63 links, and only the agents' ports |
| The message that each rank waits for | Nearly all hosts wait in a blocked scan, and a slow rank looks the same |
| Retransmission requests that repeat although the agent has answered them | A two-way fault drops the requests too |
| Probes between all pairs | A million idle paths among 1,000 hosts, each of which a cloud network must set up |
| Probes on the failed epoch's data sockets, to the peers of the steps in shared memory | Kept |

The agent holds the endpoints' sockets anyway. Once every host has an offer, all ranks wait in `recover`, so the agent can
read those sockets, the processors are idle, and no rank's speed affects the result. The fault-free path is unchanged.
Probes are counted, not timed, so that a paused agent blames nobody. Fifty lost round trips at 30% loss each way have a
computed probability of 2e-15.

The links that calls use are too few to choose the hosts: if two groups reach each other only through a bridge, a cover of
the used links takes hosts from both groups, and the next plan uses other links. So a host with a suspect link probes 64
more, and each probed host probes back.

Relaying around the link would keep every host. It was not built: it adds a hop to every step, and a route to every sender.

## Choosing the hosts

The fewest hosts are a minimum vertex cover. A bounded branch and bound, whose first descent is the greedy cover, equals an
exhaustive search on 300 random graphs of 11 hosts. It selects exactly the smaller side of a sampled partition into 400 and 600.

## Measurements

From the fault to the move of the ranks, with a timeout of 2 s. One run each, in network namespaces on one loaded machine.

| Fault | Time | Hosts removed |
|---|---|---|
| Two-way, 5 hosts | 5.2 s | 1 |
| One-way, 5 hosts | 3.9 s | 1 |
| A bridge between two pairs | 5.2 s | 2 |
| Two-way, 64 hosts | 4.3 s | 1 |
| One-way and only the data ports, 64 hosts | 4.3 s | 1 |

Two deadlines are 2.9 s and the probes 1 s. The other 1.2 s of the slower cases is the start of the second epoch, which
waits for a silent neighbor in its tree. In the simulator, with 1,000 hosts, the next step completed after 4.2 s for one link,
and after 4.8 s for 100 hosts behind a bridge. Exactly those 100 left, and no host contacted more than 127 others.

## What was wrong at first

- Each host probed only the receivers of its messages. If the other end never probes, a one-way fault is reported as two-way.
- The seeded simulator found a link that only a subgroup's formation needed. The subgroup never had an epoch, so it had no
  steps, and the job timed out every 4 s for ever. Its overlay neighbors are probed too now.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Broken links
1. Each agent sends a **probe** to the hosts with which the failed calls exchanged messages. It uses the sockets of those
   calls, so it also finds a fault that affects only their ports.
2. It repeats an unanswered probe every 20 ms. After 50 probes without a reply the link is broken, as it is after 300 with
   too few replies. A host with such a link also probes up to
   64 further hosts, which shows whether it has lost one link or many.
3. The coordinator removes the fewest hosts without which no broken link remains. If either end of a link would do, it keeps
   node 0 or the host that has inherited its role. Otherwise it removes the one that has been quarantined more often, or
   the one with the higher node rank. With dozens of hosts that each have several broken links, it may remove more than the
   minimum.

The probes have these limits:

- A link that delivers over 45% of its probes, and answers over a quarter, counts as working. A host whose links are all slow is a slow host.
- They use one data port of each host. With `--flat`, or after a takeover, a host can have several.
- They run when the job's communicator recovers. A program that recovers only a communicator from `split` gets none.
