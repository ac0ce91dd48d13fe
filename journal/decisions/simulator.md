# The simulator and the Spin models

## Problem

The engine never blocks, so the obvious simulator calls `poll()` on each rank in turn. But then a poll is atomic, and a
rank can never die between two sends of a round, or between an atomic update and its futex call. Those are the instants
that matter.

## Options

| Option | Verdict |
|---|---|
| Throw from `Network::send` to crash a rank | The engine catches every exception and writes a cause to shared memory, which a killed process does not. No pauses. |
| A thread for each rank, with a baton | Two kernel switches for each turn, and 4,096 threads. Not built. |
| A fiber for each rank | Two `swapcontext` calls, each a system call, for each turn. Not built. |
| The event loop on a fiber, which a suspended process keeps | Chosen. A turn costs a switch only if it is suspended. |

A small seed takes about 5 ms of CPU on a shared machine, 40% of it in the kernel, mostly page faults of the sparse
shared memory. A seed at 4,096 endpoints takes about 15 s. The million seeds took 11 minutes on 12 shared cores.

The inexact operator returns a hash of its parenthesisation, so any change in the tree changes the bits. Floating-point
sums would hide most changes.

## What it found

| Defect | Seen as | How rare |
|---|---|---|
| A leader killed inside `WakeWord::notify`, after it cleared the sleeper bit, left its lane asleep. The agent's wake-up saw the clear bit and did nothing. | A killed rank reported only at the deadline. Without a timeout, a hang. | 3 of 30,000 seeds |
| A wait that a decision had already committed skipped its barrier, so the rank's next call took the barrier's step number. | A paused host evicted. A call that needs no message could have succeeded there alone. | 1 of 30,000 |
| A rank that finished a step through the commit index entered the next one and reused an entry. | A paused host evicted, because the messages it needed were gone. It could also have been sent the next call's input. | 1 of 72,000 |
| The operator threw on rank 0's initial value, after the step counter had advanced, on a host that was not a member. | **A mixed outcome**: the agreed failure there, success on the members. | 1 of 200,000 |
| After a decision a lane skipped the receives of its confirm barrier, but still made the sends. A peer took them as proof that all lanes had prepared. | A paused host evicted, as in the third row. | 2 of about 300,000 |

Four of the five are on one path: a host that was not a member catches up. They share one cause: finishing a step
through the commit index proves less than finishing it through the barrier, and code that was written for the barrier
drew the stronger conclusion. Three were visible only because the checker demands that a single paused host gets the
same outcomes as the others. A checker that always accepts "outcome unknown" passes them. Every seed now ends with such
an epoch, and the rare seeds are in the quick set.

It found two defects in the view change too, which `view-change.md` describes. And one violation in the final million
seeds (930254) was in the retransmission timer. The delay before a request grew by half with each request, even an
answered one, and shrank only when the inbox was reused. A host that was 19 steps behind, which `none` allows, waited 16
times the base delay for each lost message. It needed 1.3 s after a partition of 115 ms, and the call timed out. A lane
now requests promptly again once a retransmission has filled a gap. That seed and seeds 0 to 23,999 pass with it; the
million seeds were not repeated.

One more came from reading, and no seed has shown it: a step that agrees the operator cost must not skip its barrier
below the commit index, or the next plan can differ between ranks.

## Mutations

| Bug | Violated property | First seed |
|---|---|---|
| prepare-after-freeze | agreement | 46 |
| initial-value-is-appended | exact | 0 |
| duplicate-counts-as-fragment | liveness | 9 |
| entry-reused-early | progress | 2 |
| deferred-call-commits-at-once | agreement | 2 |
| failed-call-writes-outputs | buffers | 2 |
| committed-wait-skips-barrier | liveness | 99 |
| step-beyond-commit-index-reuses-entry | liveness | 461 |
| deadline-ignores-view-change-timeout | timeout | 0 |
| commit-index-commits-unprepared-step | exact | 231 |
| publish-wakes-only-if-armed | cause | 14535 |
| no-retransmission | progress | 86 |
| commit-index-is-the-greatest | liveness | 2 |
| commit-index-ignores-committed-step | agreement | 9 |
| commit-index-is-not-recomputed | liveness | 9 |
| any-half-is-a-quorum | agreement | 15 |
| accepted-proposal-ignored | agreement | 340 |
| rounding-operator-is-exact | reproducible | 43 |
| round-bound-ignored | bounded | 95 |
| peer-commit-is-not-requested | liveness | 6609 |
| prepared-counts-as-confirmed | agreement | 30 |

The mutation of the peer's commit was at first "ignored on arrival". That form later made the simulator run without end
instead of reporting, probably because two hosts then answer each other forever, so it was replaced.

Two more need a sweep of boundaries; see `second-faults.md`. Four more were not found, and are not in the script:

- A late duplicate resets an inbox (stopped after a few minutes). Retransmission repairs that, so no promise should break.
- The commit index ignores a reported invalid step (30,000 seeds). That needs every lane to prepare a mismatched call. A
  unit test covers it.
- A pause of the agent consumes its view change timeout (30,000 seeds). The checker allows "outcome unknown" on a host
  that had a second fault. A unit test covers it.
- A decided lane still sends its confirmations (the fifth defect; 32,000 seeds). Its fix had a second part, reading the
  decision after each step, and with that in place the known seed passes. So the need for the first part rests on
  reasoning alone.

## What was wrong in the simulator

It reported a fault-free wait of 278 ms against a timeout of 400 ms as a lost wake-up. The wait covered 40 queued calls
of a linear plan at 300 µs a hop, and was legitimate. The same happened with 264 pipelined segments in one
wait (seed 543228), because the simulator charges all ranks' operator time to one clock. Both kinds of job now have a
timeout of 2 s, with the same check.

## Independent check of the changed fault tests

| Change | Justified | As strict | Action |
|---|---|---|---|
| Timeout of 2 s instead of 400 ms for 40-call series | Yes: the wait had no fault in it | No. The bound on reporting a killed rank was a quarter of the timeout, so it rose from 100 to 500 ms | The bound is 100 ms again for all small jobs |
| The same for any job with a pipelined call of 50 or more elements | For the one seed, yes | No. One seed in a million needed it, and 3,289 of 40,000 got it | Only jobs with more than 130 segments get it: 270 of 40,000 |
| Replays of the fault driver: 1,500 steps instead of 6,000 | The commit gives no reason beyond their length | The checks and the fault count are the same. But a replay took 68 to 129 ms, so it had one or two checkpoints for faults to hit | The checkpoint interval is 10 ms instead of 50 ms |
| Calibration datagrams in the formation test: 680 instead of 270 | Yes: calibration went from 30 rounds to 60, of three kinds | Yes. Both are exact counts, 2 × 15 × 9 and 2 × 20 × 17, and the term for each host is still 12 | None |

None of the changes had hidden a defect in these runs. Seeds 0 to 39,999 pass with the restored timeout, and 0 to 29,999
with the restored bound too. The three replay scenarios pass at their earlier length (156 faults in 13 replays). Jobs
that keep the long timeout still allow a fault-free wait of 1 s instead of 200 ms. A lost wake-up lasts until the
deadline, so it is found under either.

### Second check: the changes since 0.1.0

| Change | Justified | As strict | Action |
|---|---|---|---|
| `check_mismatch` demands that all members made the succeeding rank's call, not that the deviating rank fails | Yes. The forms differ only if that rank is the only member, which cannot tell that the others deviate | Yes otherwise. With either comparison removed, `SecondFaultDoesNotHideAMismatch` fails at seed 136 | None |
| The same commit skipped all values of the deviating rank's call | For its outputs: the expected ones are those of another call | No. It also skipped the provisional value, which that rank must never get | The provisional value is compared again. The outputs of a deviating only member stay unchecked |
| `PlanMutation.OutputInAnInputSlot` and `WriteToAnInput` use a plan that is not in place | Yes: the default plan now writes its input slots. Two new tests cover its rules | Not `WriteToAnInput`. It moved from the last input, slot 2, to slot 0, which a bound that is too low by one also rejects | It writes slot 2 again, in the last combine, and fails with that wrong bound |
| The kernel test composes a rank's maps before it replays them | Yes: the replay now overwrites the maps, and a real step has that order | Yes: the same inputs and assertions | None |
| The formation tests' start timeout grows with `path_setup_ns` | Yes | Yes: the term is 0 in all earlier tests | None |
| The balancer tests give a late lane half of its core | Yes: it is a new input, and a new test covers a full share | Yes | None |
| `loss_test.cpp`, the MTU test, the fuzzers and `draw_defect` were refactored | Yes | Yes: the same seeds, sizes, limits and order of random draws | None |

No other limit, timing, workload or seed changed. Three mutations were made in the in-place areas. The simulator finds a
result that is not released at seed 50, and an area that does not change with the stride at seed 278. It does not find a
total that keeps its slot (1,000 seeds); that matters only to a caller who uses a view after its documented lifetime.

The checker now also demands that a timeout names the only stopped rank (`history-check.md`, finding 5). That check
first failed because the simulated agent reported a preemption of 50 µs as a stop, which the kernel does not; the model
was corrected. Seeds 0 to 59,999 pass.

### Third check: what the simulated agent reports as stopped

That correction reported a leader as stopped if its pause had more than 1 ms left. The real agent reads the state in
`/proc/PID/stat` at the freeze, and reports `T` or `t`, however short the stop. The two were compared at every freeze of
seeds 0 to 29,999:

| The leader was | Count | Real agent | 1 ms threshold |
|---|---|---|---|
| Preempted, for at most 50 µs | 12,552 | Not stopped | Not stopped |
| Stopped, with more than 1 ms left | 3,512 | Stopped | Stopped |
| Stopped, with less left | 8 | Stopped | **Not stopped** |
| Dead | 4,215 | Not stopped | **Stopped**, as before the change |

So the change was justified: the three violations without it (seeds 20707, 26331, 28619) blame a preempted leader, which
the real agent cannot do. It relaxed no earlier check, because the list affects only a timeout's message and
`failed_ranks()`, and it hid no defect: the same seeds pass with an exact model, with equal coverage counts. The epoch now
records the injected stops, so the model is exact.

The new check was weaker than it looked. It accepted any list that contained the stopped rank, and the fallback lists all
slow leaders: an agent that never reports a stop passed all 30,000 seeds. Demanding exactly the stopped rank finds that in
135 of them, but is wrong: it fails in 1 of 240,000 (seed 136200), where a leader stops before it wakes its lane, and the
message truthfully names both ranks of the lane as late. The check now allows only ranks of the stopped rank's lane.
Seeds 0 to 479,999 pass, and two more mutations are found: `stopped-ranks-are-ignored` at seed 64, and
`waiting-leader-is-not-reported` at seed 3876.

## Spin

Channels for Paxos messages multiply the states by every order of delivery. The model instead keeps each sent message in
the state, where any host may act on it at any time, which also covers loss and duplication. Three hosts and three
ballots are 2.3 million states. The lane model takes Paxos as one atomic choice and spends its states on single memory
accesses. The wake-word model was written after the simulator had found the first defect above; it reproduces it in 13
steps, and shows that the unconditional wake-up is enough.
