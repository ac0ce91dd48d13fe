# Logs of the fault tests of 0.1.0

These runs used the view change with one coordinator ([view-change.md](view-change.md)). The runs of its replacement are in
[overlay-agreement.md](overlay-agreement.md).

## Simulation

| Layouts | Seeds | Epochs | Faults | Faults during recovery | Violations |
|---|---|---|---|---|---|
| 1 to 9 endpoints, up to 63 ranks | 1,000,000 | 4,499,637 | 2,705,952 | 762,289 | 0 |
| 1,000 endpoints on 16 to 1,000 hosts | 96 | 429 | 278 | 97 | 0 |
| 4,096 endpoints on 16 to 1,000 hosts | 20 | 90 | 57 | 15 | 0 |

The simulator found 25 of 29 mutations, at least one against each promise.
[simulator.md](simulator.md) lists them, and the four that it missed.

## Recorded histories

| Run | Faults | Result |
|---|---|---|
| One machine, 8 cores, up to 32 ranks and 5 virtual nodes | 2,589 | No violation in 1,210,263 outcomes and 610 replays |
| 17 machines, 37 ranks, 1,500-byte packets | 15 partitions (12 one-way), 3 pauses, 7 power cuts, a killed rank and agent, 1% and 3% loss with reordering, node 0 destroyed and replaced | No violation in 364,716 outcomes; longest wait 1.91 s of 2 s. Each of the 26 failures matches an injected fault |
| A replay beside that run | The same, then a power cut of all machines and `--resume` | It reran from step 0 after the loss of node 0's disk, and resumed at the last saved step after the power cut. The digest and all files equal the fault-free run's |

With 4,096 other processes on the machine, two successful calls took 629 and 690 ms of a 600 ms timeout.

## A lost machine at full speed

A replay with 4,096 ranks on 128 machines of one core, with an MTU of 1,500 and a timeout of 2 s; one run each, on commit
`5454a87`. Every machine ended with the digest of a sequential replay. The machines' clocks agree within tens of
milliseconds.

| Fault | The whole majority has the agreed failure | The machine or link is back after | Time lost |
|---|---|---|---|
| Power loss of host 64 | 1.63 s | 3.4 s | 3.8 s |
| Power loss of host 0, the first coordinator | 1.56 s | 3.3 s | 4.0 s |
| Hosts 0 to 39 send but do not receive | 1.66 s | About 4 s | 4.6 s |

With 2% loss and reordering no call failed, and a step took 17 ms instead of 11.

These runs emulated the loss of one host among 1,000, and wrongly predicted success. They ran on one machine of 32 cores, where a send is
far cheaper. Each had the right digest:

| 1,000 hosts on one machine | The failure is reported after | Time lost |
|---|---|---|
| Virtual nodes; the agent of host 0 or 500 is killed | 0.23 s; 0.20 s | 0.8 s; 0.9 s |
| Virtual nodes; host 500 is stopped for 3 s | 1.17 s | 3.7 s |
| Separate launchers; one is killed, and restarted after 3 s | 1.23 s, by the last | 4.6 s |

Launchers that share a machine do not know of one another, unlike `--virtual-nodes`, and compete for its cores. Their steps
are then several times slower, and the timeout can be missed: with 256 on 24 cores, one report came after 2.17 s
(commit `84bcbee`).

## The cost of faults

`benchmarks/fault_costs.py` on one machine with 32 cores; the median and the range of three trials.

| | Target | 8 ranks | 4,096 ranks |
|---|---|---|---|
| Step | | 3.1 µs | 1.3 ms (1.2 to 1.4) |
| Cost of a 200 ms pause; no call fails | 200 ms and two steps | 200.40 ms (200.37 to 200.40): **missed** | 202.5 ms (201.4 to 205.9) |
| From a kill until the last rank's call fails | 10 ms; 100 ms | 1.3 ms (1.3 to 1.6) | 10 ms (9 to 11) |
| From a kill until the next successful call | | 5.7 ms (5.1 to 6.3) | 120 ms (93 to 232) |
| From the replay's last step to its first new one | 1 s | 6 ms (6 to 7) | 192 ms (161 to 192) |

The replay repeats up to 32 steps, so its recovery grows with the step.

| 1% loss; the target is at most twice the mean step | Without | With | Ratio |
|---|---|---|---|
| 8 ranks on 8 virtual nodes | 26 µs | 60 µs | 2.28 (2.10 to 2.41): **missed** |
| 64 on 16 | 88 µs | 316 µs | 3.61 (2.40 to 3.63): **missed** |
| 16 on 16, with a link delay of 500 µs | 510 µs | 981 µs | 1.92 (1.53 to 2.10) |

Long vectors pay more. On the 17 machines, beside a replay, calls of 640 KB took 0.05 to 0.33 s without loss, 0.15 to
0.42 s with 1% loss and reordering, and 0.15 to 0.54 s with 3%.
