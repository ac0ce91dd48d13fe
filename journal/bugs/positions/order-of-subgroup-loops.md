# The check of restarted subgroups traded each case for another

**Found by** independent model testers of restarts and retries, in successive versions of [that check](restarted-subgroup-repeats-a-day.md).

**Symptom.** A wholly restarted subgroup repeated day 1, and a call of the job summed it with the others' day 2: with `create_subgroup`, with a call of the job between `split`
and the loop, or [after a failed check](slow-subgroup-disabled-the-check.md). My own campaign added batches, and calls inside `run_with_recovery`, which was refused only at its
end. Valid programs [deadlocked](request-deadlocks-in-the-subgroup-check.md) in the check, or were refused if their loops had no identity.

**Cause.** The check guessed which call ends a day, and ran there alone. It took two rounds, since only the survivors had the history, so a request had to wait for it.

## The rule

Loop L *precedes* loop M if a call of the job started after L, and succeeded before M. A `split` counts only as the last call of a `run_with_recovery`.

**A call of the job fails if a wholly restarted subgroup has just repeated L, and another rank has resumed at a loop that L precedes.** Without the fault, the call after L
had succeeded before M began, so the two ranks are at different calls of the program.

| Part | How |
|---|---|
| Recognising L | Each `split` spreads the records of new loops. `recover()`, which is collective anyway, gives all records to new processes. Where a subgroup's latest records were lost, another subgroup's loop with the same name replaces them |
| Where a rank has resumed | At its first loop of the epoch, or the first after an omitted one. Until it runs one, it is at its latest loop, or at the start of its `run_with_recovery` |
| The check | One deferred all-reduce of the earliest L and the latest M, queued ahead of the call. Its operator throws, so nothing reads its result, and the call cannot succeed without it |
| Which calls | All on the job, except `split` and those inside a loop of the job, once a rank has restarted after a call that followed a subgroup's loop |

Loops are compared by four hashes separately: identity, configuration, path and result. A hash that is equal on all days orders nothing.

| Option | Why not |
|---|---|
| The loop's name in the call's signature (not built) | Signatures must be equal, and a rank without a loop has no name to give |
| End the checks after the first success (not built) | A rank can start several requests before it learns of that. And all ranks may repeat a setup loop before their days diverge |
| Check subgroups' calls too (not built) | A subgroup's epochs are not the job's. Instead, a `run_with_recovery` that has split off a restarted subgroup ends with a barrier |
| Send each loop's record to a majority of the hosts (not built) | It should close the first gap below. But a loop without output would need a majority and its disks, and the hosts' stored list a new format |

**Wrong guesses.** I dated a restarted rank's loops by its own calls. After a retry of all days they then seemed later than the same days of a subgroup that restarted next, and a valid
job was refused. They now take the date of the loops that they repeat. Passing inherited records on to later processes had the same effect; after these corrections, 6 more of 568 repetitions
were missed. And every unnamed day matched the same lost record, until each record was used only once in an epoch.

## Measurements

A generated program ran four days on three subgroups, with one or two rounds of kills. It varied the creation of subgroups, the names, the kind of call and the recovery.

| Program | Runs | Outcome | Before | After |
|---|---|---|---|---|
| Only restarted ranks repeat finished days (invalid) | 568 | A wrong sum | 271 | 75, all of which were wrong before |
| Restarted ranks omit them | 598 | Refused | 40 | 46 |
| All ranks retry from day 1 | 634 | Refused | 23 | 66 |

The new refusals have unnamed loops, or are the second case below. An all-reduce of 8 elements on 4 ranks of one shared machine, in five alternating runs:

| | Before | After |
|---|---|---|
| No restart | 1.21 to 1.49 µs | 1.13 to 1.50 µs |
| After a restart on day 2 | 1.46 to 1.62 µs | 2.94 to 3.14 µs |

**Cost.** That doubling lasts for the rest of the job. The program's own batches then no longer overlap, and [their inputs are copied](subgroup-check-overwrote-a-view.md). A `split` after new loops takes one more
all-reduce for each 64 records. A process keeps a few hundred bytes for each of its distinct loops, and 16 records for each other subgroup.

A fault in a `split` that directly follows an unnamed loop no longer counts as a step towards another day, because no call has succeeded since. That accepts a loop on rows before a split
into columns. It also leaves only the comparison of results for [unnamed days that begin alike](unhashed-carry-mixed-two-days.md), if no call of the job separates them.

## What remains

| Case | Why |
|---|---|
| Missed: no `split` has followed the repeated loop, and no other subgroup has had its identity, or without one its settings and path | Only the lost processes knew it. The survivors see the same as if it were the current day |
| Refused: a program's own retry returns across several loops, and survivors reuse their results | The survivors make the same calls as in the manual's pattern, when only the restarted ranks have returned |
| Refused: restarted ranks omit unnamed days, the last of which no `split` has followed | The next day has the same settings as the lost one |
| Missed: the others have no later loop, or only an unnamed one with the same result before which no `split` was interrupted | It equals a valid recomputation or [retry](only-unnamed-loop-refused.md) |

**Tests.** `SubgroupLoopOrder.*` and `RestartedSubgroup.*`. `KnownIssueSubgroupLoopOrder.*` shows the first three cases.
