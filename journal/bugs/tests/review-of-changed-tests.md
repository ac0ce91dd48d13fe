# Existing tests that the fixes of positions, drains and bindings changed

A model reviewer, who wrote none of these changes, compared each test with its form in release 0.4.0.

## Positions

| Change | Verdict |
|---|---|
| Six tests and a rank program call `restore_mark` after a voluntary `recover()` or `fail_call`, or before a handwritten first retry | Confirmed. That is the documented upgrade step, and their assertions are unchanged. `PositionSweep` covers the programs without it, which must be right or refused |
| `Errors.FailCallOnOneRankFailsAllRanks` also recovers before each case | Confirmed. It checks the same codes and messages. `PositionSweep` has `fail_call` after other calls |
| Three refusals expect another message | Confirmed. Each is still a refusal with a specific text. Python's `check_marks` now meets the check of the type before that of the size, which `Marks.SetMarkNeedsRestoreMarkAndItsSize` covers |
| `ARankThatRepeatsALoopDoesNotJoinTheNextOne` calls `recover()` itself | Confirmed. It requires the same refusal, and its earlier program is a new test that must succeed with the right results |
| A known issue of `EqualCallCounts` is an ordinary test | Stricter |
| The mutation `mark-is-stable-at-once` patches another line | It still makes a mark stable when it is set. The mutation was read, and not run again |
| Loops of six tests had got an identity | Weaker, and undone with the refusal that needed it |

## Drains

| Change | Verdict |
|---|---|
| Seven tests expect 1 instead of 143 from one host | Confirmed: the guide to clusters documents it. But 1 is also the status of most failures. In five of them the other hosts' 143 excludes a failed job. `AHostThatStopsAlone...` and `SigtermToAHostWhoseRanksHaveSucceeded...` had no such check of that host, and now require its message |
| `AHostThatStopsAlone...` kept its sleep | Its result had come to depend on it. [Fixed](races-in-the-tests-of-the-fixes.md) |
| `ARebootOfBothHostsOfACopySetFailsTheJob` lost the option `linger` | Wrong: that made it fail now and then. [Restored](races-in-the-tests-of-the-fixes.md), and a unit test covers the message that its removal was meant to show |
| `AHostCanBeLostRightAfterTheDrainOfItsPartner` has a timeout of 1 s again | Stricter |
| `IdleHosts.AQuarantinedHostGetsRanksOnlyAfterItsQuarantine` was replaced | Confirmed. It asserted the defect. Its successor requires that an unneeded host stays without ranks, and the placement policy's unit tests keep the exact end of a quarantine |
| The membership simulator's ranks grant a release | Confirmed. No property of the checker changed. These ranks never refuse one, so random seeds do not reach a refusal by the ranks |
| `LauncherResult` tests follow a renamed field | Confirmed. They sweep the same combinations, and the new field has its own test |

## Bindings

| Change | Verdict |
|---|---|
| `check_lack_of_memory_on_one_rank` requires success after a predicted step's `MemoryError` | Confirmed. It also requires the result and exactly one recovery, and a new case requires the failure for a true carry |
| Four expected failures are ordinary tests | Stricter. They require the exception or the result, where they had suppressed errors |
