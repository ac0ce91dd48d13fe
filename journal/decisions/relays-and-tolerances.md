# Relays and tolerances for 500 and 1,000 hosts

It answers the third question of [stages on many hosts](stages-on-many-hosts.md). A night on 1,000 hosts now finishes, also with faults. On 500 machines it has no recovery,
but **took 75 and 51 s, so it is still slower than on 64.**

## What changed
Each row applies only beyond 64 hosts (`base/job_scale.hpp`), unless it says otherwise. Few were measured by themselves: two runs of one build differ by more than most of them gain.

| Change | Reason |
|---|---|
| Requests and gathers pass through √(n/2) relays, which send them in batches | A packet costs host 0 about as much whatever its size. It was no longer saturated on 250 machines |
| The first tasks come through the messages' tree, and the costs are packed (any job) | One request less for each host and stage |
| Rounds wait up to 500 ms, and the tree's batches and the probes for late messages up to 400 ms | Their packets grew with the host count, and found no news |
| A fragment waits up to 32 ms for each receiver | A host sent 600 to 1,300 packets a second in the parse, and now about 90. The last flush takes about 1 s longer |
| The window is at least 32 of a lane's shares | It shrank with the ranks of a lane, while a round trip took longer |
| `--verify` keeps its states on any number of hosts | On 500 they exceeded 8 bytes an event, so the fallback ran: about 35 s, now 2.0 and 4.4 s |
| The least suspicion timeout is 0.44 s and 20 ms for each further host, at most 8 s | Two runs on 250 machines had a false timeout at 1.7 and 1.8 s, behind the tunnel of a host with much stolen time. **A silent loss is noticed later**: after 4.2 s on 250 hosts, and 8 s from 442 on |
| [A pause is judged by the peers' work](../bugs/limits/evictions-under-the-jobs-own-load.md), and slowness must last longer | No healthy host is evicted |
| [A rebalancing is completed](../bugs/limits/abandoned-rebalancing.md) once the ranks have halted | The job halted twice in vain |

## Measurements
The night has 3 billion rows, 20,000 steps and 4,096 ranks, with `--verify`. Except on 499 hosts, the builds also wrote a trace line for each call and request.

| Hosts | Machines | Faults | Result |
|---|---|---|---|
| 250 | 250 of 1 core | None | Before the longer timeout and the larger window: 60.7 s on new machines, then 60.5 s. Two more had a false timeout, and were stopped after 70 and 80 s |
| 250 | The same | None | Experiments: 47.2 s without keepalives and with rare probes, 67.6 s with 4 sending threads, 60.5 s with a window of 2,048 steps. One was stopped unfinished. The machines grew noisier meanwhile |
| 500, 488, 384 | 1 core each | None | No result. The cluster's tunnel lost the links of about 2% of the machines, and each job stayed in the parse |
| 500 | 500 of 1 core | None | The first run was stopped at its limit of 85 s, after the steps. The second took **74.6 s**, with the right books on all hosts. Neither had a recovery |
| 499 | 499 of 1 core, another cluster | None | The final code: **50.9 s**, no recovery, the right books on all hosts |
| 1,000 | 500 of 1 core | Ten killed, ten cut off for 15 s | Before the rebalancing's fix. The steps began at 70 s. Stopped at step 3,181 after 217 s |
| 1,000 | 250 of 2 cores | None | **66.8 s**, no recovery, the right books on all hosts |
| 1,000 | The same | Ten killed in the steps | **79.3 s** on new machines, one recovery, the right books on the other 990 |
| 1,000 | The same | Ten killed, twelve cut off for 15 s | **80.6 s**, two recoveries, the right books on the other 990. The twelve ended as spares, and warned that they lack the export's marker |

The finished runs on 1,000 hosts had four hosts on each machine, so a quarter of the tunnels.

| Seconds | start, survey | parse | match, summarize, check order | pack | steps | verify | export with its plan | closing |
|---|---|---|---|---|---|---|---|---|
| 500 hosts | 7.7 | 6.3 | 5.3 | 12.6 | 21.8 | 4.4 | 5.6 | 8.6 |
| 499 hosts | 5.1 | 5.9 | 3.7 | 10.8 | 16.4 | 2.0 | 2.6 | 4.3 |
| 1,000 hosts, no fault | | | | 9.6 | 21.6 | 2.0 | 4.8 without the plan | 10.1 |

## Why 500 machines are still slower
These are from the run of 75 s.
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

**Neither was answered.** The tunnel of one machine lost its links to about 190 others, and the borrowed time then sufficed only for the night on 499 above. The job with that machine named a broken link after 18 s, and
waited for `--recover-timeout` until it was stopped at 130 s. It did not evict the one host that explains all these links.

## The question for 64 machines
These changes must leave a small job alone. Does the night on 64 machines of 2 cores still take about 40 s? Does `verify` take at most 6 s on 3,000 ranks? How long does it take after a lost host?
Is a host with a slow link still evicted? Emulated hosts share their cores, so they cannot show these times.

The runs are numbered in their order, on one cluster. All that finished had the right books on every surviving host.

| Runs | Case | Night, seconds | steps | verify |
|---|---|---|---|---|
| 1, 3, 4 | 3,000 ranks | 41.0, 39.7, 41.2 | 11.0, 12.0, 13.3 | **2.0, 1.9, 2.2** |
| 2, 6, 8 | 4,096 ranks | 45.6, 49.8, 41.8 | 14.4, 16.2, 9.9 | 2.2, 2.0, 2.1 |
| 7, 9 | 4,096 ranks, d278481f | 45.2, 38.1 | 11.3, 10.3 | 2.8, 1.8 |
| 5 | One host killed in the steps | 60.8 | 25.4 | **2.5**; it was 14.8 on another cluster |
| 10 | One host's link limited to 30 Mbit/s | **Stopped in the pack after 130 s** | | |

The ranges of the two builds overlap, and the one run between those of d278481f lies between them. The mean is 4 s higher, all of it before the comparison began, so a small loss in the steps is not excluded.

**The slow link was not evicted.** The job warned of that host's round trips, 37 and 42 ms, at 23 and 83 s. The pack showed 100% from 27 s on. The cause is unknown, and d278481f was not tried.
In a stage, a slow link counts only for as long as its finding has lasted, so a finding that is often interrupted would explain it. The simulator's slow link is evicted, so no test shows this.
