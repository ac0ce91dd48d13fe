# Early suspicion

## The problem
One timer did three jobs. A call's deadline, 1.44 s, found lost hosts, found stopped ranks, and failed the calls of a job that was only slow. So it could
become neither shorter nor longer. A lost host's ranks moved after 2.2 s, although the votes take 0.05 to 0.2 s. A stopped rank cost 12 s, and the step loop's window could add only a twelfth of the timeout.

## The design
In a step loop or a stage with the default timeout, each fault has its own evidence, and the deadline is a backstop of 30 s.

| Fault | Evidence | Time |
|---|---|---|
| Lost host | Unanswered probes at two observers | 0.44 s, or more for a host that has stalled before |
| Killed launcher | The same, and ICMP "port unreachable" | 0.12 s |
| Stopped rank | The process state, read only while no rank enters a call | 1.3 s, and the kill after 0.5 s more |
| Broken link | No call for 1 s, and unanswered probes at one observer | 2 s |
| Only the calls' datagrams are dropped | The sender's agent keeps answering one request | 1.44 s |

The protocols did not change. A suspicion starts the view change that a deadline starts, and `spec/view_change.pml` already lets any host freeze at any time. The takeover is an ordinary placement.

## What each change gained
A host of 8 was frozen during a replay, on 4 loaded cores. The time is from the loss until `recover()` returns.

| | Seconds |
|---|---|
| Before, by the timers: 2 s of silence, and the votes | 2.2 |
| Suspicion alone, by the timers: the takeover still waits for that silence | 2.2 |
| Suspected hosts move as soon as all others have responded | 0.50 to 0.53 |
| The same for a killed host, whose port is closed | 0.23 to 0.26 |
| 64 emulated hosts with a round trip of 2 ms: one host, host 0, or hosts 8 to 15 | 0.59 to 0.63 |
| The same for hosts 0 to 7, which costs an election timeout | 0.78 to 0.81 |

## The whole cost of a fault
`benchmarks/failover.py --nodes 8 --cores 1 --ranks 64` ran ten faults for each row, on 4 cores of a heavily loaded machine. The first four rows have `--files 16`, and the others
`--generate 250000000 --steps 20000 --fraction 0.2`. Progress in the steps is a step beyond the earlier ones. The table has the median and the worst run.

| Fault | Stage | Time without progress, in s | Time added, in s |
|---|---|---|---|
| A host is frozen | Parse | 0.59 (0.62) | 1.45 (2.54) |
| | Steps | 0.94 (1.32) | 1.72 (3.21) |
| A host is killed | Parse | 0.34 (0.43) | 1.42 (2.49) |
| | Steps | 0.63 (0.72) | 1.45 (2.63) |
| A rank stays stopped | Steps | 2.92 (3.03) | 2.91 (4.57) |
| A host runs for 20 ms of every 200 | Steps | 1.10 (1.26) | 2.60 (3.32) |
| A host pauses for 200 ms | Steps | 0.20 (0.22), and no recovery | 0.21 (0.52) |

**The target of 0.8 s is missed for a frozen host in the steps,** where the window is repeated after `recover()`. The stopped rank is at its target of 3 s, and above it in the worst runs.

## Options that lost
- **The move and the epoch in one vote.** With 64 hosts and 2 ms, the failure is agreed after 55 ms, the move after 100 ms and the epoch after 130 ms. The second vote, with the start of the ranks, thus takes
  25 to 35 ms. One vote would need the ports and the program of ranks that do not exist yet, and a rule for an epoch whose ranks never start. It was not built.
- **A placement that is chosen ahead.** Computing one takes no measurable time. Opening its network paths already begins when the failure is agreed.
- **Faster heartbeats instead of probes.** With 11 neighbors and 50 heartbeats a second, each one gets a heartbeat every 220 ms. At a loss of 10%, two observers would both miss three in a row
  within minutes. Probes cost nothing without a fault, and make eleven attempts.
- **50 heartbeats a second,** the first version, and the one in the table above. They were a third of the 160 datagrams a second that a host of an idle stage sent, and that traffic cost the cluster 9% of its CPU time.
  Now there are 22 with 64 hosts, and the first observer tells all other neighbors to probe. With 64 emulated hosts `recover()` returns after 0.60 to 0.67 s, in 15 faults, which is about 25 ms later.
- **Calibrating the network while hosts still arrive** would shorten the start by 0.25 s. Node 0 answers no joins meanwhile, so with 1,000 simulated hosts it received 939 kB, against a bound of 550. It was not committed.
- **`IP_RECVERR` on the agent's socket.** The error of one destination then fails the next datagram to any other. A connected socket for each silent host has no such effect.
- **Early suspicion with an explicit `--timeout`.** That option is documented as the longest pause to tolerate, and `none` as the way to use a debugger.
- **A short time slice for the agent** (`sched_setattr`). Beside 32 busy processes it cut the worst delay from 36 to 24 ms, which is far below the limit.
- **One limit for the whole job,** from its worst host. On the shared cluster some host always has stalls, so every takeover would wait for 1 s or more.

## Wrong guesses
- "Healthy machines are silent for up to 196 ms." Two of the first seven nights on 64 machines suspected a live host, which was silent for 0.5 to 0.7 s. Each cost about 3 s. One of them lost 40 to 70% of its time to other tenants,
  and the other had a slow disk in a later run. The first version took three times the lateness of the agent's own timers, and forgot 0.1 s of it in about 3 s. Now the memory is a minute, and a host also learns of the stalls that only its neighbors see.
  A first stall of that length on a host without any history still costs a recovery.
- Two observers seemed enough for a takeover. With two pairs of hosts that are connected only through a third, both hosts of a pair suspect the others, whose responses were only a moment late.
  Now no responding neighbor may still receive the host's heartbeats.
- Probes between agents seemed to cover broken links. A firewall that passes only the agents' port then cost 30 s, which an existing test showed.
- The votes seemed to be the next part to cut. After `recover()` has returned, repeating the steps that were in flight or unsaved takes longer than the suspicion and both votes together.

## Load and scale
No call failed with 4,096 ranks and 64 emulated hosts on 2 cores, nor in three nights of 512 ranks beside 48 busy processes on 4 cores, two of them with a pause of 200 ms.

A rank that only connects, makes barriers and recovers costs the same at any size. The hosts had 64 ranks each. 65,536 ranks do not fit beside the other work on this machine, and were not run.

| Ranks | 256 | 1,024 | 4,096 | 16,384 |
|---|---|---|---|---|
| CPU time of `connect`, in ms | 0.48 | 0.45 | 0.55 | 0.59 |
| CPU time of `recover`, in ms | 0.17 | 0.21 | 0.20 | 0.36 |
| Private memory, in KiB | 308 | 320 | 324 | 328 |

`failed_ranks()` was limited to 64 blocks of 64 ranks, to bound the messages of a view change. The sets are now complete. They are run-length encoded, and those that cannot explain the failure are dropped.
The worst case is a bit for each rank, which is 7 datagrams for 65,536 ranks that are late at random.

## A bug that the wrong detector found
Seed 1000000249 replaces a host that is draining. The replacement took the directive for its predecessor as the acknowledgement of a request of its own. When it was drained a minute later,
that acknowledgement had expired, so it stopped alone. The bug did not depend on suspicion.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Early suspicion
| Fault | The calls fail with `kTimeout` after | Then |
|---|---|---|
| A host is lost, cut off or paused | 0.44 s with `--takeover-after auto`, which stages have by default; otherwise 1.44 s | With `auto` its ranks move, unless it has answered meanwhile |
| A host's launcher has ended, and its machine refuses datagrams to the agent's port | 0.12 s | The same |
| A rank is stopped, as by SIGSTOP | About 1.3 s with `auto`; otherwise 1.7 s | It is killed |
| The link between two hosts is broken, and no call has begun for 1 s | 2 to 3 s | One of them loses its ranks |
| A message does not arrive, although its sender keeps repeating it | 1.44 s | The same |
| A rank hangs without being stopped | 29.4 s, the deadline | As after any timeout |

A host counts as silent from its first missed heartbeat. The neighbor then probes it every 40 ms, or every two round trips if that is longer,
and after three probes it asks the other neighbors to do the same.
These rules keep a healthy host from being suspected:

- Two neighbors must miss it. One that reaches no second one waits 0.5 s longer, except in a job of two hosts.
- An observer counts only the time in which it ran itself, so a pause of the whole job ends no epoch.
- Each agent measures its **lateness**: the longest delay of its own timers, or the longest silence that the probes of two neighbors have reported.
  It halves in 30 s, and heartbeats carry it. The limit is at least 0.3 s plus four times the lateness of the observer or of the silent host, up
  to 2 s. So a machine that has just stalled for 0.2 s may be silent for 1.1 s, while the others keep their short limit.
- The limit is also at least 3 ms for each rank that shares a core, which is 1.5 s with 1,024 ranks on 2 cores.
