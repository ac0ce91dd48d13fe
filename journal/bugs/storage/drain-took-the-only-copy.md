# A drain took the only copy of the input

**Found by** a model tester of the operator's commands (O14, O15, O17, O18) and a model reviewer (R1, J8).

**Symptom.** A host exited with 143, which lets an operator discard its disk, and had the only copy of a partition.

| Find | When | Why the check was missed |
|---|---|---|
| O14 | After the replay had rearranged its shards | It saw only open sets |
| O15 | In the stage `closing` | That stage recovered without calling it |
| O17 | While `open_data_set` waited for another host | The set was not registered yet |
| O18 | In a loop without `input` | The loop did not call it |
| R1 | With a rank killed at the same time | Ranks of a failed epoch never reached it |

**Cause.** The drain proceeded unless a rank vetoed it. **Fix.** It needs a
[release](../../decisions/release-of-draining-hosts.md), which also covers input files and the number of machines.

**Tests.** `DrainSweep.*` signals a host at a counted callback or between two calls, alone and with a killed rank, deletes
its directories, finishes the job and reads all sets and the output. CI runs six cases, and `RANKSCAN_WHOLE_SWEEP=1` all 288.
`DrainJob.*` has O17 and the stop. `DataSetFault.AHostCanBeLostRightAfterTheDrainOfItsPartner` has its timeout of 1 s again.

## What the sweep found
14 of its 288 cases failed at first, all with host 0. A loop's entry in the membership was named by rank 0's path. After
rank 0 had moved to a host with another path, the next commit added an entry instead of replacing the first, and the job
failed at its end for output that it had. The ranks now keep the loop's first identifier. All 288 then passed.

## A loop without `input` did not locate the data sets
**Found by** a model tester of the core. After a recovery, a restarted rank that read a set in such a loop reported it as
lost, and a lost host's copies were not replaced before a second loss. The condition was that of O18. Every loop now
locates the sets after a recovery, if any rank has one, which costs one small call.
**Test:** `LoopInput.ALoopWithoutInputReplacesLostCopiesAndItsMovedRanksReadThem`.
