# Relays and tolerances for 500 and 1,000 hosts

It answers the third question of [stages on many hosts](stages-on-many-hosts.md). A night on 1,000 hosts now finishes, also with faults. On 500 machines it has no recovery,
but **takes 75 s, so it is still slower than on 64.**

## What changed
Each row applies only beyond 64 hosts (`base/job_scale.hpp`), unless it says otherwise. Few were measured by themselves: two runs of one build differ by more than most of them gain.

| Change | Reason |
|---|---|
| Requests and gathers pass through √(n/2) relays, which send them in batches | A packet costs host 0 about as much whatever its size. It was no longer saturated on 250 machines |
| The first tasks come through the messages' tree, and the costs are packed (any job) | One request less for each host and stage |
| Rounds wait up to 500 ms, and the tree's batches and the probes for late messages up to 400 ms | Their packets grew with the host count, and found no news |
| A fragment waits up to 32 ms for each receiver | A host sent 600 to 1,300 packets a second in the parse, and now about 90. The last flush takes about 1 s longer |
| The window is at least 32 of a lane's shares | It shrank with the ranks of a lane, while a round trip took longer |
| `--verify` keeps its states on any number of hosts | On 500 they exceeded 8 bytes an event, so the fallback ran: about 35 s, now 4.4 s |
| The least suspicion timeout is 0.44 s and 20 ms for each further host, at most 8 s | Two runs on 250 machines had a false timeout at 1.7 and 1.8 s, behind the tunnel of a host with much stolen time. **A silent loss is noticed later**: after 4.2 s on 250 hosts, and 8 s from 442 on |
| [A pause is judged by the peers' work](../bugs/limits/evictions-under-the-jobs-own-load.md), and slowness must last longer | No healthy host is evicted |
| [A rebalancing is completed](../bugs/limits/abandoned-rebalancing.md) once the ranks have halted | The job halted twice in vain |

## Measurements
The night has 3 billion rows, 20,000 steps and 4,096 ranks, with `--verify`. The builds also wrote a trace line for each call and request. These are all runs.

| Hosts | Machines | Faults | Result |
|---|---|---|---|
| 250 | 250 of 1 core | None | Before the longer timeout and the larger window: 60.7 s on new machines, then 60.5 s. Two more had a false timeout, and were stopped after 70 and 80 s |
| 250 | The same | None | Experiments: 47.2 s without keepalives and with rare probes, 67.6 s with 4 sending threads, 60.5 s with a window of 2,048 steps. One was stopped unfinished. The machines grew noisier meanwhile |
| 500, 488, 384 | 1 core each | None | No result. The cluster's tunnel lost the links of about 2% of the machines, and each job stayed in the parse |
| 500 | 500 of 1 core | None | The first run was stopped at its limit of 85 s, after the steps. The second took **74.6 s**, with the right books on all hosts. Neither had a recovery |
| 1,000 | 500 of 1 core | Ten killed, ten cut off for 15 s | Before the rebalancing's fix. The steps began at 70 s. Stopped at step 3,181 after 217 s |
| 1,000 | 250 of 2 cores | None | **66.8 s**, no recovery, the right books on all hosts |
| 1,000 | The same | Ten killed in the steps | **79.3 s** on new machines, one recovery, the right books on the other 990 |
| 1,000 | The same | Ten killed, twelve cut off for 15 s | **80.6 s**, two recoveries, the right books on the other 990. The twelve ended as spares, and warned that they lack the export's marker |

The finished runs on 1,000 hosts had four hosts on each machine, so a quarter of the tunnels. The final code did not run on 500 machines.

| Seconds | start, survey | parse | match, summarize, check order | pack | steps | verify | export with its plan | closing |
|---|---|---|---|---|---|---|---|---|
| 500 hosts | 7.7 | 6.3 | 5.3 | 12.6 | 21.8 | 4.4 | 5.6 | 8.6 |
| 1,000 hosts, no fault | | | | 9.6 | 21.6 | 2.0 | 4.8 without the plan | 10.1 |

## Why 500 machines are still slower
- The night has about 200 round trips over all hosts. Each waits for the latest one, and takes 0.15 to 0.2 s.
- A host's share of the steps is fixed, and at any moment some hosts are four to five times slower than the median. They change too often for an eviction to pay.
- Opening the connections takes about a fifth of each core for the first 11 s.
- The job's termination takes about 4 s, in which host 0 sends 11,000 packets a second.
- A gather of more than 32 KiB takes two calls.

Fewer round trips in the short stages, and a termination through the relays, were not tried. Warnings about slow hosts are still printed.

## Wrong guesses
- The verification's 35 s on 500 hosts seemed to come from the evicted hosts' missing states. No host had kept any.
- A larger window seemed to be all that the steps lacked. With 2,048 steps they were no faster, because the slowest host had no idle time.
- Fewer sending threads seemed to soften the pack's burst. With four the pack took 16 s, and the night was the slowest that finished.

## Tests
`LargeLeaderGroupTest.*`, `TaskCoordinatorTest.*`, `LaneShape.*`, `LargeJobSuspicion.*` and `RunOnLeaders.ALargeJobRepeatsNoFinishedStageAfterTheLossOfARelay`.

## The question for 500 machines, with the final code
Does the night that was stopped, with 1,000 hosts on 500 machines and both faults, finish now? Is a host with a slow link still evicted among 500, and no other?

## The question for 64 machines
These changes must leave a small job alone. Does the night on 64 machines of 2 cores still take about 40 s? Does `verify` take at most 6 s on 3,000 ranks, whose
partitions do not divide evenly among the hosts? How long does it take after a lost host? Emulated hosts share their cores, so they cannot show the last.
