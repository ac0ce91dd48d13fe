# The age of uncopied output

## The question for 64 machines
How does the time without a new step after a lost host divide into detection, re-entry and repeated steps, and what do a smaller window and younger blocks cost
without a fault? The window hides the stalls of 64 machines and their network, which emulated hosts do not have.

## The shares
64 machines of 2 cores, 4,096 ranks, two copies. One host is killed halfway through 10,000 steps (`failover.py --case kill-host`). The night has 1.5 billion rows and no export. The program was d9b79fb7 with
timestamps on rank 0, and with the three delays read from the environment. Its steps took 0.46 ms in the night, and 0.2 ms with generated trades. Seconds, in three and two runs:

| Share | The night | Generated trades |
|---|---|---|
| From the last batch until the call fails | 0.19 to 0.27 | 0.13 to 0.26 |
| `recover()` | 0.20 to 0.23 | 0.13 |
| The moved ranks pass the earlier stages, and enter the loop | 0.21 to 0.27 | 0.09 to 0.11 |
| Locating the input | 0.10 to 0.16 | 0 |
| Opening the output: directories, servers, listing and plan | 0.17 to 0.34 | 0.28 to 0.35 |
| The snapshot, and `on_start` | 0.07 to 0.13 | 0.06 to 0.07 |
| Repeated steps | 1.31 to 1.70, for 1,536 to 1,792 | 0.73 to 0.78, for 2,816 to 3,584 |
| Time without a new step, as the metrics show it | 2.42 to 2.81 | 1.48 to 1.53 |

The repeated steps are about two windows. One passes until a step is verified. The survivors are up to three batches ahead of the lost host, and the block's age and the scan add the rest. They run at half
the usual speed: the first two batches map new memory, four hosts have a quarter more ranks, and the lost input is restored at the same time.

## The options
Each figure is one run of the night, in the order of the runs. The cluster's first two nights were slower in all stages, and are marked.

| Window's work, block age, send interval, in ms | Window | Steps without a fault, s | Time without a new step, s |
|---|---|---|---|
| **600, 200, 100 (before, and kept)** | 1,024 | 6.52 (first), 4.62, 4.54 | 2.81, 2.55, 2.42 |
| 600, 100, 50 | 1,024 | 4.85 | 1.96 |
| A fixed window, 100, 50 | 512 | 4.74 | 1.86 |
| 100, 100, 50, with checkpoints every 1, 2 and 5 s | 512 | 5.21, 5.27, 5.94 (with a pause of 1 s) | 1.61, 1.85, 1.76 |
| 150, 60, 30 | 512 | 5.15 | 1.56 |
| A fixed window, 100, 50 | 256 | 6.30 (second) | 1.38 |
| A fixed window, 50, 25 | 256 | 6.17 | 1.95 |

With generated trades, a block age of 100 ms and a window of 1,024, 512 and 256, the steps took 2.01, 2.17 and 2.51 s (before: 1.87 and 2.16), and the time without a step was 1.14, 1.14 and 0.97 s.

**The target of 1.2 s is met for generated trades in one run, and missed for the night.** There 0.9 to 1.3 s pass before the first repeated step, whatever the delays are. A window of 256 comes closest, but makes all
steps a third slower, and it has [halved their speed](stalled-hosts.md) on machines with more stalls. A window of 512 costs about a tenth. Every night would pay that, to save 0.3 s in one with a lost host. So the window keeps its share.
The younger blocks cost about 6% of the steps in their one run, which is 0.5 s of a full night. By arithmetic they save only about 0.2 s, so a part of that run's gain is noise. I chose them first (c1db1602), and then returned to the old ages, for the same reason as the window. `uncopied_output.hpp` derives all delays from one budget of 1 s.

Three of the last six runs with young blocks had a pause or a slow scan of 1 to 1.5 s on one host, and none of the 26 runs before them had. Those were the cluster's last minutes, so the machines may be the cause. A limit on the disks' operations would explain it too.

The re-entry has lost one call, because the request for lockstep now travels with the positions. That was not timed; a call takes about 20 ms there.

## What stands in the way
| Option | Expected gain | Why it was not built |
|---|---|---|
| Continue at the newest step, and repair the gap after the last one | All repeated steps | They only move, and no checkpoint is saved until then |
| Start the restoration after the repeated steps | 0.4 s | It lengthens the time with one copy, and does not shorten the job |
| Verify steps in a call of their own | Up to one window | That call also waits for the slowest host, which is most of a window behind |
| Merge the output's calls | 20 ms each, for two of five | The listing must follow all ranks' writes, and the plan the listing |
| Keep spare ranks that have passed the earlier stages | 0.4 s | It is a feature, and needs their memory on every host |

## Wrong guesses
- That the transfers lag. A scan took 3 to 18 ms in the median, and 30 to 56 ms at the 90th percentile. The window is the largest share.
- That a window of 256 was free, because it matched the first run of the old delays. That run was slow because the machines were new.

## A power loss of all hosts
Only 4,225 of over 15,900 steps had been saved. A checkpoint advances with the signals of the batches, so each of its phases takes at least a window. It began two windows after its step, and was durable four windows later,
which is 5 to 6 s at 1 ms a step. The interval of 5 s then began again. So the second checkpoint would have been requested after about 15 s.

The interval now runs from one request to the next, and a checkpoint begins when its batch finishes, one window earlier. A power loss thus repeats the steps of one interval and one checkpoint, or of two checkpoints if they take longer than the
interval. By that count, the same night would have saved about 9,000 steps; that was not run. On the cluster above a checkpoint took 1.6 to 2.0 s with a window of 512, and intervals of 1 and 2 s cost nothing that these runs can show.
