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
| `replay.md` | The same digest and files after any fault; saved output survives a power cut | Hashes of all files |
| `request.hpp` | A result survives later calls, although outputs overwrite inputs in shared memory | Recorder: deferred calls of mixed sizes, in the `shared-lanes` scenarios and on the 17 machines |
| `fault-tolerance.md` | Message and `failed_ranks()` name the root cause | Here only that all ranks agree on them. The simulator and the process tests check the rank |
| `fault-tolerance.md` | A host without a majority takes a neighbour's commit | Here only that such a success is exact and contradicts no agreed failure. The simulator demands it |
| `fault-tolerance.md` | Mismatched calls fail, also after a second fault | Not here; the simulator |
| `fault-tolerance.md` | A host that runs out of memory gives `kRankFailed` | Not here; a process test raises SIGBUS, and the `MemoryLimit` tests set resource limits |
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

## Findings
1. **`kNoQuorum` after the timeout** (fixed). With a stopped agent, ranks returned after 609 and 613 ms of 600. The
   reserve for being scheduled was an eighth of the allowance, 19 ms, and the longest waits of the other scenarios were
   586 to 594 ms. With a floor of 60 ms they are 540 to 550 ms. The default of 2 s is unchanged.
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

A wrong guess in the checker: it expected every failed call to carry the sequence of the epoch's first failure.
`status.hpp` promises each call's own, and the checker now demands that.

## The latest run
On the 17 machines, commit `532b67a` had no violation in 15 epochs: 152,670 successes, 341 `timeout`, 106 `rank-failed`
and 58 `no-quorum`. The longest wait was 1,909 ms. Node 1 logged 14 failures for each job, one for each fault or pair of
simultaneous faults, except that the pause of 0.3 s and the loss caused none. Only 2 failed calls had the rounding
operator, so most evidence for reruns is local. Each machine has one core, so its 2 or 3 ranks form one lane.

The replay had saved 6,976 steps when node 0 was destroyed, and reran from step 0, as `replay.md` says. After the power cut
of all machines it resumed at step 4,448, the last one reported as saved. All 17 digests and all 38 files equal those of
a fault-free run.

On 8 cores of a shared machine, the 15 earlier scenarios (seed 11, before the fix of finding 5) and 7 scenarios after it
(seed 12, both `shared-lanes` ones included) had no violation in 1,625 faults.

## Missed targets
- A 200 ms pause costs 200.55 ms at 8 ranks, where two steps are 10 µs. The figure includes the kernel's delivery of
  SIGCONT and the waking of idle cores, which were not measured separately.
- 1% loss costs 2.3 times at 8 virtual nodes without delay. Under loss every datagram is sent twice, and on loopback
  the step is little but system calls. Sending both copies as one offloaded buffer would be cheaper, but they could
  then be lost together; it was not tried.
