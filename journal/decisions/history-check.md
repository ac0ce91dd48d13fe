# The history check

The simulator runs the protocol without sockets, signals, the launcher or disks. This check looks at real processes
from outside, and was written from the headers and the documents, not from the implementation.

## What is promised
| Source | Promise | Checked by |
|---|---|---|
| Design | Exact; one outcome within the timeout; unchanged buffers; the same bits in a rerun; the round bound | Recorder |
| `request.hpp` | A provisional value is exact | Recorder |
| `communicator.hpp` | A failure persists until `recover()`; all ranks have one recovery count and the same total | Recorder |
| `fault-tolerance.md` | A kill needs no timeout; a short pause fails nothing; ranks are live while all agents run | A set of allowed statuses for each scenario |
| `cluster.md` | Ranks, agents and hosts come back, node 0 too | Progress after each burst; 17 machines |
| `replay.md` | The same digest and records after any fault; saved output survives a power cut | A hash of `records --binary` |
| `request.hpp` | A result survives later calls, although outputs overwrite inputs in shared memory | Recorder: deferred calls of mixed sizes, in the `shared-lanes` scenarios and on the 17 machines |
| `fault-tolerance.md` | Message and `failed_ranks()` name the root cause | Here only that all ranks agree on them. The simulator and the process tests check the rank |
| `fault-tolerance.md` | A host without a majority takes a neighbour's commit | Here only that such a success is exact and contradicts no agreed failure. The simulator demands it |
| `fault-tolerance.md` | Mismatched calls fail, also after a second fault | Not here; the simulator |
| `fault-tolerance.md` | A host that runs out of memory gives `kRankFailed` | Not here; a process test raises SIGBUS, and the `MemoryLimit` tests set resource limits |
| `fault-tolerance.md` | A connected majority gets an agreed status, also if the other hosts send but do not receive | The checker gets each fault's interval and machines, and allows `kNoQuorum` only there |
| `cluster.md` | A recovery sends only the membership's changes; a replacement, or a host that lost them, gets the whole membership | Here only that every recovery completes, also under loss. Unit tests count the bytes |
| `cluster.md` | If one rank cannot map a communicator, the others' first call gives `kResourceExhausted`; an agent without memory exits with the cause; `replay` and `bench` print a shared error once for each launcher | Not here; process tests |
| `api.md` | The calls of a group share one outcome and one sequence; a batch is exact, and its bits do not depend on its concurrency | Recorder |
| `step-loop.md` | The sequential program's result for every window and commit mode, with the same bits if the operator rounds | Loop recorder: a Python model validates a lockstep run, which defines the bits |
| `step-loop.md` | `apply` gets only true arguments, in step order; output and digest count each step once; `on_finish` runs on all ranks before any returns | Loop recorder |
| `output-directory.md` | What was reported as saved can be read, and no recovery starts before it; a lost disk's output is recomputed; a returning host changes nothing that readers get | Loop recorder, after killed jobs and in the `takeover-*` scenarios; real machines |
| `cluster.md` | A majority continues on spares or survivors; a returning host becomes a spare; two halves never both continue | `takeover*` scenarios; real machines |
| `cluster.md` | A hung rank or agent is killed and restarted | `hung-*` scenarios, with SIGSTOP; an endless computation is left to the process tests |
| `step-loop.md` | Speculative exceptions are discarded; a stop request saves a checkpoint; the memory limits | Not here; property and process tests |
| `output-directory.md` | Full, blocked and corrupt disks; two jobs in one directory; another rank count | Not here; process tests and the model file system |
| `monitoring.md` | The status is authenticated, and names a slow host | Not here; process tests |
| `security.md` | The datagram key changes before its limit | Not here, since no run sends enough; unit tests |
| Design, headers | The bound on applications; overflow, `split()` and `--agreement none` under faults | Not here; the simulator and the process tests |

## Choices
- **A linear checksum, not a hash.** Stale messages show only if inputs differ in every call, and Python cannot fold
  40,001 elements for each. Element i has the offset a + i·b, which composition preserves, so a weighted sum of the
  output has a closed form. Odd weights make any one wrong word visible.
- **Floating-point inputs repeat** every 251 steps, so every repetition is a test of reproducibility.
- **A heartbeat thread measures stopped time.** The driver's log of signals would not cover a frozen machine. The cost:
  a starved caller whose heartbeat still runs counts as running.
- **Leaders fault themselves.** A signal arms the operator, which only leaders apply. Random instants alone mostly hit
  sleeping ranks.
- **The loop's parameters come from its carry**, in phases in which one step in 1,000, 100, 30, 10 or 1 depends on it. In
  every second phase they come from an element that they also change, so the loop's estimates of later carries are
  wrong too. A loop of 1,500 steps discards 1,000 to 4,000 scans.
- **`apply` is logged, not only the output.** The output could be right although a mispredicted step had been applied
  and then repeated. A rank logs one checksum for each run of consecutive calls, so a kill loses at most one batch.
- **Two halves are detected from the logs alone.** Both would run every rank, so either two processes log one rank in
  one epoch, or an all-reduce of an earlier epoch starts after one of a later epoch has ended.
- **A partition lasts 3 s beyond the majority's takeover.** The first driver healed it as soon as the job had continued,
  and passed with a build in which any set of hosts was a majority: the minority had no time for its own takeover. The
  corrupted histories could not show that, because they test only the checker. That build now fails in 4 of 4 runs.
- **A partition is a wrong neighbor entry.** It drops one direction of one link silently, and needs no firewall module.

## Findings
1. **`kNoQuorum` after the timeout** (fixed). With a stopped agent, ranks returned after 609 and 613 ms of 600. The
   reserve for being scheduled was an eighth of the view change timeout, 19 ms, and the longest waits of the other
   scenarios were 586 to 594 ms. With a floor of 60 ms they are 540 to 550 ms. The default of 2 s is unchanged.
2. **No progress for long vectors at 1% loss** (fixed). On 17 machines with 1,500-byte packets, one call of 640 KB
   failed in 18 epochs in a row, until the loss ended. The checker accepted that, because every failure was agreed; it
   showed in the launcher's messages. Loopback hid it: a datagram there has 60,000 bytes, so few messages lose one. The
   request delay includes the transfer time of the window, times 8, times up to 16, and every hop paid it. A partly
   received message proves that its sender is not late, so it now has its own timer.

   | Rule; mean call in two launches | 1% loss, 2% reordering | No loss |
   |---|---|---|
   | Before | timeout of 10 s, twice | 66, 69 ms |
   | Request after one latency if the last fragment has arrived | 843, 1,284 ms; a third launch 216 ms | 69, 65 ms |
   | Request after two latencies if any fragment has arrived (kept) | 441, 201 ms | 62, 75 ms |

   The launches with 216 and 201 ms chose `two-phase`, the others that finished `two-tree`. A second recorded run with
   the fix, under the same loss, had no failure without an injected fault. In the simulator the same situation takes
   189 to 406 ms, and times out without the timer (`loss_test.cpp`). A segment that is lost whole now uses that timer
   too, once a later one has overtaken it. The last segment and unsegmented messages still wait for the request delay.
3. **Starvation** (open). One campaign overlapped with a benchmark of 4,096 ranks. Five scenarios reported 406 statuses
   that they exclude, all within that minute, and in epochs where the heartbeats show stalls of 0.15 to 2.2 s: the
   ranks really were late. Two successful pipelined calls took 629 and 690 ms of 600. The likely cause is a caller
   that waited for a core while its heartbeat did not; that is not proven. The checker was left as it is. The same
   seed without that benchmark had no violation in 1,547 faults.
4. **A vague message** (fixed). Once, a rank killed by SIGKILL was reported on all ranks as "exited without closing its
   communicator". The agent saw the end of the socket before SIGCHLD. It now reads the exit status at that moment.
5. **A timeout blamed the wrong rank** (fixed). Since a lane's first rank always leads, it can stop after it has entered
   a step and before it starts the program. The agent listed only leaders inside a program, so with rank 0 stopped, all
   ranks got "rank 3 on host 0 did not finish the call: the operator is slow or messages are lost", and `failed_ranks()`
   had rank 3. Reading the code found it. The recorded histories accepted it, because all ranks agreed, and so did the
   simulator, which checked only killed ranks; with a check of stopped ranks it fails at seed 3876. The agent now lists
   every leader that has entered a step that it has not prepared.
6. **A long vector timed out under 3% loss** (fixed). On `5454a87`, a scan with a total of 640 KB failed with no other
   fault active, under 3% loss, 2% reordering and 1% duplication. The replay's short calls did not fail.
   [retransmission.md](retransmission.md) has the cause and the fix.

   | Successful calls of 640 KB on rank 2, with the replay running beside | `5454a87` | `b37073e` | Its median | Its calls |
   |---|---|---|---|---|
   | No loss | 0.05 to 0.37 s | 0.05 to 0.33 s | 0.10 s | 168 |
   | 1% loss, with that reordering and duplication | 0.20 to 1.20 s | 0.15 to 0.42 s | 0.24 s | 37 |
   | 3% loss, likewise | 0.22 to 1.42 s, and one timeout | 0.15 to 0.54 s | 0.26 s | 62 |

   The calls are scans and reductions, and the deadline is 1.44 s. On `b37073e` the longest waits of any rank were 0.33,
   0.43 and 0.58 s. Each commit ran once, on its own set of virtual machines, whose processors can differ by a factor
   of 2.
7. **That timeout blamed ranks that were not late** (fixed). On `5454a87`, all ranks got "ranks 4-5, 8-9 on hosts 2, 4 did
   not enter the call". The logs of ranks 4 and 8 show that they had entered it, and waited 1.44 s like the others. The
   coordinator compared entered steps, and each segment is a step, so a rank whose window had stalled looked late. The
   checker accepted it, because all ranks agreed. This command gave such a message in 3 of 3 runs:

   ```sh
   rankscan bench -n 6 --virtual-nodes 6 --link-delay 5ms --link-loss 20 --algorithm linear --segment-bytes 4096 \
     --elements 100000 --iterations 1 --warmup 0 --timeout 1s
   ```

   On `b37073e` it says "ranks 0-5 on hosts 0-5 did not finish the call: the operator is slow or messages are lost", in
   3 of 3 runs. No call on the 17 machines timed out from loss, so that run did not exercise this fix.
8. **A rank that starts a long call and does not wait for it is not singled out** (open). In a 16 MB exclusive scan on 4
   virtual nodes, one rank slept past the deadline between `start()` and `wait()`. `b37073e` says that ranks 0-3 "did not
   finish the call". `5454a87` said the same if rank 2 or 3 slept, but named rank 0 alone, so the fix of finding 7 costs
   some precision. A rank that sleeps before `start()` is named alone on both.

   A wrong guess from reading that fix: a leader that stops between two segments would no longer be named. SIGSTOP at a
   random instant of a loop of such scans named exactly the stopped rank in 200 of 200 runs on each commit, with four
   plan settings.
9. **A kill at the very end of a step loop fails the job** (documented). In 2 of 58 loops under faults, a host was killed after
   other ranks had returned from `run` and exited. Its restarted ranks got "cannot assemble all ranks: rank 1 exited with
   status 0", so the launcher exited with 1. The output was complete. `cluster.md` allows this.
   The driver accepts it only if a rank has logged the loop's return, and then requires a resume to succeed.
10. **The half that continued got `kNoQuorum`** (fixed). Host 0 of five was cut off, became a spare, and later took a lost
    host's ranks. The four members were then partitioned in halves. The view change breaks a tie with the epoch's first
    host, so host 0's half agreed on a timeout. The membership had passed its tie-breaking vote on, so the other half,
    whose calls had returned `kNoQuorum`, took over. No result was wrong, and only one half continued.
    Both now use the membership's tie-breaker, and the same sequence of faults passes on `176e214`.
11. **Recomputing lost output shows no progress** (open). After the final run below, 24 of 37 ranks lacked output. For
    140 s the replay recomputed it on 8 machines, and printed "step 300000/300000" and "ETA 0:00", after one message
    about the recomputation. Much of that output was intact on machines that had returned as spares.

A wrong guess in the checker: it expected every failed call to carry the sequence of the epoch's first failure.
`status.hpp` promises each call's own, and the checker now demands that.

## Campaigns on one machine
Each ran all 25 scenarios, seven at a time on 8 cores of a shared machine. 270 faults of each are in the takeover
scenarios.

| Commit | Seed | Faults | Violations |
|---|---|---|---|
| `f0d2f3c` | 2 | 2,390 | Finding 9, twice |
| `d240908` | 3 | 2,691 | None |
| `e5efdd7` | 4 | 2,676 | None; the first campaign with the longer partitions |
| `c48ee97` | 5 | 2,681 | Finding 10, once |

A build whose loop never discards a scan fails the check of `apply`'s arguments in its first loop. The simulator found
all 29 of its mutations within 8,000 seeds of each kind.

## Drains, stops and restarts
| Source | Promise | Checked by |
|---|---|---|
| Design | Status 0 means, on every host, that the job is complete | Each launcher's exit time and status against the ranks' logs. The loop recorder exits with 0 after a stop, to provoke a wrong status |
| `membership.md` | Every launcher exits with the one outcome, spares included | The same records; only an isolated launcher may fail |
| Design | A drain has no timeout and no repeated step, and ends with 143 | The statuses of calls during it, and the first step of the next epoch |
| Design | A stop saves a checkpoint | All ranks report one step, and the next job begins there |
| `membership.md` | A restarted host is the same voter, and a returned one votes again | A restart of a majority; `rankscan status` on every machine after each fault |
| `membership.md` | Hosts that restart behind a partition start nothing | A partition that grows to a majority of the node ranks, which then restart |
| `membership.md` | A rerun needs no option, even after all hosts were killed | The fault "power loss" |
| Design | A broken link is resolved | Progress while it lasts |
| Design | A crash loop is quarantined; a duplicate becomes a spare; `--force-new-job` | Not here. The simulator and the process tests check them |

The first campaign reported two violations. One was the driver's: a spare whose old state predates its ranks is rightly
no voter. In the other, the side that took over had first returned `kNoQuorum`. It had half of the voters, with the
tie-breaker, but only one of three hosts with ranks, and only those vote on a call. The manual says so, and no result was
wrong. The checker now accepts that status in such partitions only.

## The run for version 0.2.0
Commit `e6876d9` had no violation on 17 virtual machines and a spare, with 2 cores each and an MTU of 1,500. Four jobs
of 37 ranks ran at once, at a median CPU load of 65 to 86%. Each recovered 15 times.

| Fault | Result in the recorder |
|---|---|
| A pause of 0.3 s; 60 s of 3% loss, with reordering and duplication | No failure |
| A pause of 6 s | The spare took over, and the paused host became a spare |
| Three one-way partitions of 5 or 8 hosts, one under loss; a partition of 3 | One `timeout` on the majority |
| Three sides | `no-quorum` everywhere, and no takeover |
| Three power cuts, with a restart after 0.5 or 6 s | A replacement; or a takeover, and a return as a spare with the old disk |
| A killed rank, a killed agent, a stopped rank | Restarted |
| Node 0 destroyed, and later replaced | A spare took over. The new node 0 became a spare, and took the next lost host's ranks |
| Another node destroyed, without a spare | The survivors took over |
| Halves of 8 and 8 for 8 s | Only one half continued |

Each of the 14 agreed failures named exactly the affected machines.

| Job | Result |
|---|---|
| Recorder | 388,247 successes, 1,039 `timeout`, 245 `rank-failed` and 126 `no-quorum`; the longest wait was 1,907 ms |
| Exact and rounding loops | 1,592,130 calls of `apply`, all with true arguments; the output equals the sequential program's |
| Replay of 300,000 steps, with a position limit and local disks | The digest and all 5,058,650 records equal those of a verified fault-free run |

Before that, a replay and a loop lost power on all machines. The replay resumed at step 23,382, the last one reported as
saved, and both ended with the right output.

Not covered: the fix of finding 10 came after this run, and was checked only in network namespaces. The logs of the
destroyed machines lack their last 2 s. The loops were slowed to 12 and 24 ms a step, which limits their windows, so
only the replay had large ones. The replay's first check came before it had finished (finding 11), and was repeated on
the same job.

## The run for version 0.1.0
On the 17 machines, commit `b37073e` had no violation in 27 epochs: 363,733 successes, 640 `timeout`, 141 `rank-failed`
and 202 `no-quorum`. The longest wait was 1,911 ms, and 9 failed calls with the rounding operator were rerun. Each
machine has one core, so its 2 or 3 ranks form one lane.

The faults were 15 partitions (12 one-way), 3 pauses, 7 power cuts, a killed rank, a killed agent, 38 s of 1% loss, 80 s
of 3% loss, and the destruction of node 0. Both jobs had one failure for each fault or pair of simultaneous faults, 26
in all; the pause of 0.3 s and the loss caused none. In the recorder's 25 agreed failures, `failed_ranks()` had exactly
the killed rank or the ranks of the affected hosts. The three-way partition left no majority, and all ranks got
`no-quorum`.

Nine of the partitions tested the probe before a ballot: a minority could send but not receive. Hosts take over in the
order 0, 10, 3, 13, 6, 16, 9, 2, 12. In each one, every rank of the majority got the same `timeout`, which named exactly
the minority, and every rank of the minority got `no-quorum`. In the replay too, each host's count of `no-quorum` equals
the number of partitions that cut it off.

| Hosts that did not receive | Loss |
|---|---|
| The first 2, 5 and 8 in that order | None |
| The first 5 and 8 | 3% |
| The 8 after host 0; every second of the first 15 | None |
| 0 and 11; 0, 5, 10, 11 and 16 | None |

In three of them the message began with "a host aborted the call" instead of "timeout of 2 s", because no member's own
deadline had passed. Six of the power cuts and their recoveries were under loss; two of them hit node 0.

The replay had saved 18,272 steps when node 0 was destroyed, and reran from step 0, as `replay.md` says. After the power
cut of all machines it resumed at step 4,096, the last one reported as saved. All 17 digests and all files equal those
of a fault-free run.

On 8 cores of a shared machine, the 17 scenarios (seed 23) had no violation in 1,034 faults, 922,921 outcomes and 258
replays. Simulator seeds 8,000,000 to 8,079,999 had none either. Reading the changes since `5454a87` found only
finding 8.

Not covered: with 17 hosts the membership's tree has one level, and the formation timers have their least values. The
partitions were not run on a commit without the probe, so this run does not show that they would have exposed that
defect. The new backoff was not run on a slow link or with small socket buffers. `bc6765f`, which replaces a range
algorithm with its iterator form, was only read.

| Earlier run | Faults | Result |
|---|---|---|
| `532b67a` | Without the nine partitions and the 3% loss | No violation in 153,175 outcomes; 14 failures |
| `5454a87` | As above, with 40 s of 3% loss | No violation in 306,790 outcomes; 27 failures, one of them findings 6 and 7 |

## Missed targets
- A 200 ms pause costs 200.55 ms at 8 ranks, where two steps are 10 µs. The figure includes the kernel's delivery of
  SIGCONT and the waking of idle cores, which were not measured separately.
- 1% loss costs 2.3 times at 8 virtual nodes without delay. Under loss every datagram is sent twice, and on loopback
  the step is little but system calls. Sending both copies as one offloaded buffer would be cheaper, but they could
  then be lost together; it was not tried.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Recorded histories
`tests/history` checks real processes from the outside. Its **recorder** is a program on the public API that logs every
call, and recovers after a failure. It mixes all collectives, call groups and batches, from 16 bytes to 640 KB, with an
exact and a floating-point operator that do not commute. A second recorder runs a step loop with mispredictions, and
logs the arguments of its callbacks. It has three modes: a vector for each rank, in-place steps
and touched elements. Its scenarios put several ranks on each core, and some force
chained batches.

The **dense recorder** makes blocking calls of one size with almost no work between them, so that faults hit the commit. It also counts the
successes of a rank that is killed. `exchange_recorder.py` mixes exchanges and scans on the job and on subgroups, with uneven
counts, overlapping buffers, and a wrong argument on one rank. It needs the Python package of the build.

One driver kills and stops ranks, agents and whole jobs, in bursts that also hit recoveries. Another runs each host in a
network namespace, beside a spare. It partitions, pauses, slows, drains and kills hosts, removes their output directories,
breaks links, stops whole jobs, and starts jobs with two hosts absent or cut off. Hosts return with their disks, with old copies of their
state, or with empty disks. Those scenarios are skipped if the kernel refuses user namespaces. The checker then reads only
the logs, the output, the launchers' exit statuses and the times of the faults. Its summary counts the evictions and the
chained and recomputed steps, which shows the paths that a run has reached.

| Promise | Check |
|---|---|
| Exact | Every output and provisional value equals that of a sequential computation. |
| One outcome | All ranks have the same status, except those with `kNoQuorum` or `kEvicted`. No success follows a failure before `recover()`. |
| The table of faults | Kills alone give only `kRankFailed`, short pauses give no failure, and every rank is live while all agents run. |
| Unchanged buffers | Inputs and prefilled outputs are compared after a failure. |
| Reproducible | Floating-point results have the same bits after every recovery, and totals on every rank. |
| Timeout | No wait exceeds it, apart from the time in which the process did not run. |
| Bounded | No call below 64 KiB exceeds the round bound. The simulator checks operator applications. |
| Progress | After each burst of faults, every rank completes a new call. |
| A live majority | Only ranks that were not live get `kNoQuorum` or `kEvicted`. |
| Takeover | A majority continues without the other hosts or with a broken link, and a returning host votes again. No rank runs twice between two recoveries, and no earlier membership continues beside a later one. |
| Durable state | The job continues after a majority has restarted. Hosts that restart behind a partition complete no call. |
| Exit status | A launcher exits with 0 only after every rank has completed its work. All connected launchers, spares included, exit with the same status. |
| Drain | A launcher that gets SIGTERM exits with 143. No call times out, and no step is repeated. |
| Eviction | A slow host, or one whose output directory is removed, loses its ranks. No launcher fails, and all ranks have the same eviction count. |
| Missing hosts | A job starts without two of its hosts, and gives ranks back when they arrive. |
| Stop | All ranks stop at the same step, and the next job begins at that step. |
| Hung processes | The job continues although nobody resumes its stopped ranks and agents. |
| The step loop | For each window and mode, the result, the output (recomputed or not) and every argument of `apply` equal those of the sequential program. Steps that were reported as saved can be read after the job is killed. |
| The replay | The digest, the books and the records equal those of a fault-free run. |

`replay_campaign.py` runs whole replays with default options on three to eight hosts. Each job gets up to seven random faults, from a killed rank to
a restored disk image, and one aimed at its last checkpoint, its commit or its exit. After a success it compares all records without one host's
directory and with that directory corrupt, and reads each directory by itself. CI does not run it: a job takes about 30 s of processor time.

| Option | Input and further faults |
|---|---|
| None | Shards |
| `--night` | CSV files, to an export and closing books. Faults hit every stage, and include killed leaders, series of short pauses, dropped TCP packets, `--join`, and a resume with another `-n` |
| `--amended` | As `--night`, with keys and chains of corrections that need all stages of the key join |
| `--slow-host` | As `--night`, on one core, with a host of lower priority and a Parquet export |
