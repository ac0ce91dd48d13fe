# Stages on 500 and 1,000 hosts

## The question for the cluster
Emulated hosts share their cores, have no tunnel, and reach a new peer at once. Is the night faster on 500 machines of
one core than on 64 of two, without a recovery? What do the first packets to 499 peers cost in the pack? Does a job of
1,000 hosts, two on each machine, finish, also with ten lost hosts and a partition? A thousand launchers do not fit the
memory of the one machine that the other work shares.

## The first answer: both targets are missed
One run each, without `--verify`, on 500 new machines of one core. The borrowed time allowed no second run, and none with faults.

| Night | Result |
|---|---|
| 500 hosts | **92 s with three recoveries** (release 0.4.0 took 95 s with three, on another cluster). All hosts had the generator's books |
| 1,000 hosts, two on each machine | **Unfinished** when it was stopped after about 200 s. At least six timeouts without a fault moved hundreds of ranks, and the pack stayed at 4%. Why it stayed there is unknown, and a hang is not excluded |

| Stage on 500 hosts | Seconds | CPU seconds a host | MB sent a host | Network % | Idle % |
|---|---|---|---|---|---|
| start, survey | 7.4 | 0.7 | 2 | 5 | 88 |
| parse | 6.4 | 3.2 | 2 | 22 | 32 |
| match, summarize, check order | 7.1 | 1.5 | 1 | 11 | 77 |
| pack | 25.4 | 8.3 | 123 | 24 | 57 |
| steps | 27.7 | 8.1 | 76 | 16 | 69 |
| export with its plan | 9.8 | 4.0 | 2 | 13 | 55 |
| closing | 8.0 | 2.4 | 5 | 21 | 65 |

These are from every fifth host. Host 0 was not evicted this time, and was idle for about half of its samples. All three recoveries came in or just after the pack:
1. As it began, about 25 hosts did not answer after a silence of 600 ms, and three lost their ranks.
2. A rebalancing gave those back.
3. One of the three was evicted for slow computing.

On 1,000 hosts the pack began in the same way, with 45 silent hosts after 440 ms. The machine of host 0 was also silent for 1.9 s, twice, at the end of the parse.

The likely cause is the first packet to each of 499 peers, which this tunnel delays by seconds when many hosts begin at once, and which takes the one core.
That was not isolated. The failure detector learns its tolerance from earlier delays, so a load that begins at once meets the least one, 440 ms. To try next:
- Let a leader announce a transfer to many new hosts to its agent, which raises its tolerance first. Or open the connections gradually during the parse.
- Compare 8 sending threads with the 31 of this run. More threads may have made the burst worse.
- Find why the closing stage takes 8 s and 2.4 s of CPU time a host.

## What changed
Only the whole was timed, on a machine that other work overloaded.

| Cost | Before | Now |
|---|---|---|
| Threads of a server | One for each connection, so n² in a pack. 182 emulated hosts would exceed a `pid_max` of 32,768, which may explain J12 | One for each request in progress |
| Connections of a leader | 192 outgoing; 256 incoming under `ulimit -n 1024` | At least three for each host in each direction |
| Requests without news at the coordinator | 20 a second from each host | 500 a second in all, up to 1,000 hosts |
| An assignment | All hosts, at each request | The caller; all waiting hosts every 50 ms, or after a returned task |
| A gather at the coordinator | A request from each host | At most 64 |
| Waits for a socket, and for the tree's messages | Woke every 20 and 50 ms | Sleep until the event |
| The calls of the rounds | Spun for 1 ms at each hop on a fast network | Sleep |
| A host that has become idle | Flushed its fragments after a wait of 50 ms | At once |
| Short messages of a pack | 8 in flight, sent after 250 ms | Up to 32, and after 4 ms for each host. Not measured by itself |

The search for a slow task to repeat still visits all running tasks, and each host's first request has all tasks' costs.

| Emulated | d9b79fb7 | Now |
|---|---|---|
| CPU ms a second of an idle host, of 100: its leader; its agent | 5.0 and 10.8; 2.8 and 3.1 | 3.6; 3.6 |
| That leader's context switches a second | 314 and 919 | 98 |
| A night of 16 hosts without work, three runs | 1.1, 1.5, 1.6 s | 1.2, 1.5, 1.3 s |
| 180 launchers on 3 cores | Not run | 53 s, no recovery and no slow host |

## Wrong guesses
- The coordinator seemed to be what limits 500 hosts. With it relieved, the night is no faster.
- The short stages seemed to wait for polling intervals. On one machine they take 0.5 s together, before and after. On a cluster they wait for the latest host of each round trip.
- Gathers first used the messages' tree, with 8 children. That adds a level at 64 hosts, so they got their own with 64. Neither was timed.

## Tests
`Scaling.ALeaderKeepsItsConnectionsToAllHosts`, `Scaling.OnlyALargeJobRaisesTheLimitOfDescriptors`, `RequestServerTest.AnIdleConnectionHasNoThread`,
`LargeLeaderGroupTest.*`, `TaskCoordinatorTest.*` and `RequestInterval.*`.

## The second question for the cluster
With connections that open gradually and a suspicion timeout that grows with the host count, do 500 machines finish
without a recovery? Do 1,000 hosts finish, also with ten lost hosts and a partition? Only a real tunnel has the cost of a first packet.

| Change | Reason |
|---|---|
| Beyond 64 hosts, a leader opens 50 connections a second from its first election on, and uses each every 20 s | No stage then begins with the first packet to every peer |
| The least suspicion timeout is 0.44 s for each 64 hosts, and at most 8 s. The automatic takeover delay is no shorter | All hosts may send to one at once, and no earlier delay predicts that. A silent loss is noticed later: after 6.8 s on 1,000 hosts |
| In a stage without a data set, a host waits in the request that reports its last task | One request less for each host and stage |

## The second answer: no false timeout, but the targets are still missed
One run each on 500 new machines of one core, with all three changes, so none was measured by itself. **Both runs reached their time limits in the export or just after it,
so no books were compared.** The borrowed time allowed no second run. Times are those of the progress lines.

| Night | Result |
|---|---|
| 500 hosts, with `--verify`, stopped after 120 s | No heartbeat timeout. Two recoveries in the pack: six healthy hosts were evicted as slow, and got their ranks back. The pack began at 26 s, the steps ran from 51 to 76 s, and the verification until about 114 s. Its last 4% took about 17 s |
| 1,000 hosts, without `--verify`, stopped after 260 s | No heartbeat timeout without a fault. One recovery in the pack evicted three healthy hosts as slow. The pack ran from 51 to about 92 s. Ten hosts were killed at 96 s, and ten others were cut off for 15 s at about 128 s. The job waited for partitions whose copies were on those, took the hosts back, and had saved all steps at 245 s. Its export was at 45% |

**The pack at 4%.** No log of that run was kept, so its cause is not proven, and a reading of the code found no deadlock. The pack's first progress line was 4% in this run too, and 64% five
seconds later. Most likely each attempt began with the burst that ended it.

Two causes were left. Healthy hosts were evicted in the pack, as "busy" for 94 to 100% of the time. And host 0 had no idle time in most seconds of the survey, the parse and the export,
because each task cost it a request. On 1,000 hosts it twice left a request unanswered for 10 s.

`LargeJobSuspicion.*` and `Scaling.ALeaderOfALargeJobConnectsToAllOtherHostsAndKeepsTheConnectionsInUse` test the first two changes.

## The third question for the cluster
Host 0 was saturated by packets, which only a real tunnel makes expensive. With relays for the requests and rarer rounds, where does the time go on 250 machines? What do the
keepalives, the probes for late messages and the plans of short calls cost? Does any healthy host still count as slow? Then: do 500 machines beat 64, and do 1,000 hosts finish? [Relays and tolerances](relays-and-tolerances.md) has the answer.
