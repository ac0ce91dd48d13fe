# Checks that had become weaker

A review of the history listed commits that changed a check, a model or a workload. A second reader, who wrote none of them,
restored each or confirmed its replacement. The stricter checks exposed no wrong answer. One sweep exposed a start that needed an
operator: [overwritten-first-membership.md](../membership/overwritten-first-membership.md).

## The simulators of calls and loops

| Weakness | Now | Evidence |
|---|---|---|
| A call had to survive a pause of a sixteenth of the timeout, at most 125 ms | An eighth. `APauseOf200MillisecondsFailsNoCall` pauses a process, an agent and a host for 200 ms, with the default timeout | 800 seeds of that test and 20,000 ordinary seeds pass |
| Any fault in the last epoch excused any rank that stayed in `recover()` | The rank must be dead, or be not live and have got `kNoQuorum` or `kEvicted` | 2,000 ordinary seeds and 2,000 with `--endings` pass. The new check finds three mutations of the commit protocol by seed 19 |

The stricter loop check alone was nearly idle: in 100 seeds no rank ended without the outcome, because random faults rarely hit
the last calls. `--endings` aims at them, and had 1,322 such ranks in 2,000 seeds. The first form of the check failed at seed 4,
under `--agreement none`, whose outcomes may differ. That level keeps the old rule, and `survivors` excuses only a job in which
all ranks that have exited are on lost hosts.

## Mutations that nothing found

`check_mutations.py` now also has mutations that a named test must find.

| Mutation | Before | Now |
|---|---|---|
| A late duplicate resets an inbox | No test | A test of the mailbox |
| The commit index ignores an invalid execution | A unit test was said to cover it | Confirmed |
| A pause consumes the view change timeout | The same | Confirmed |
| A decided lane sends confirmations | Reasoning only | `DecidedLane.*` |
| The two guards of a running job's end (b380750) | One pattern removed both. It also matched the guard against moving running ranks, so a violation proved nothing about either | `JobEnd.*` has a test for each |
| A spare passes on a dead job | Seed 6497 passed without the fix, since e1c98fc changed what seeds draw | A directed test replaces the seed |

The first test of `build_end` passed without the guard: failed idle voters give no outcome, because only hosts with ranks
contribute to it, and the other guard hides a failed learner. The case that reaches the guard is a learner that was stopped.

## The membership checks

| Commit | Verdict |
|---|---|
| abdcd36 | As strict. The old checks all have successors, under more faults. One demand was dropped: that a majority which is replaced without its state continues. That is unsafe, because the replaced hosts may run behind a partition |
| bdb3970 | Weaker: an agent that ended during a failed store excused `--force-new-job`. None of 11,000 seeds needed that exemption, so it is removed. Failed stores now excuse nothing, not even a second job |
| a8c5839 | Weaker, and necessary. The old check demanded that idle voters continue with a learner alone. The mutation `idle-voters-move-running-ranks` does that, and the simulator finds it |
| e1c98fc | Its exemptions apply only to jobs with a start timeout, which no earlier seed had. But the oracle asked the production code whether a placement has a majority of the node ranks; it now has its own rule. Nothing bounded the exemptions: each block of 30 seeds must now continue unrepaired in over a third, and need `--force-new-job` in under a third. In 4,000 seeds those shares were 68% and 7% |
| bb9a7cd | Confirmed. The model matches `Supervisor::resolve_rank_exit` and `follow_job`, and seed 2007983 still fails with the old model |

## Recorded histories

CI ran 12 of 37 scenarios, and of each list of cluster faults only the first few, so never `no receiving`, `no sending`, `old disk`
or `three sides`. It now runs all, and scenarios that share a list begin at different faults. The new `late-hosts-partitions` cuts off
hosts of a job with a start timeout, also during its start. It keeps a majority of the node ranks connected; only the simulator
covers a job without one.

The 26 added scenarios passed all of 206 runs in the release build, with seeds 1 to 3, and all of 78 under ASan, with seed 1. Two
to four ran at once on three cores of a loaded machine. One pass of them took about 200 s in sum, and 480 to 560 s under ASan.
CI runs four at once, so it should gain about three minutes. No mutation was tried against `late-hosts-partitions`.

## Other tests

| Commit | Verdict |
|---|---|
| d070166 | Confirmed. The documented threshold rose from 2.25 to 2.5, and the test's host from 2.7 to 2.95: the same margin, with the same limits. A new test covers the new rule. The product evicts less, which costs time only |
| 9ba7578 | Confirmed. The assertions are unchanged, and the new set-up ensures that a stale checkpoint is written |
| 0f22cb5 | The checks are unchanged, but no test still repaired a lost disk in a later loop of the same job. `LostDisk.ALaterLoopOfTheSameJobRepairsIt` restores that, without kills. A restart between equal loops fails all ranks, as `LoopSequence.*` tests |
| 21c60c4 | Confirmed. 0.2.0 documents that rank 0's `initial` counts, so the old test demanded a refusal of valid programs. The new one checks the result across restarts, and an unknown path became an error |
| 61e26e9 | Confirmed. The label filters are complementary, so every test still runs, with the same limits. The fault tests have less competing load, so the runs above were made with it |
