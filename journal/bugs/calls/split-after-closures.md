# Closures ended the wrong splits

An independent model tester of recorded histories found both cases. Neither needs a fault.

## How they showed
- The ranks kept a subgroup and destroyed the job's communicator. From 1 s later, every `split` of the subgroup threw `kRankFailed`.
- `create_subgroup` waited until `--recover-timeout` for a member that had exited with status 0, if an unrelated rank had exited earlier.

## Cause
The agent ended a formation if the decision of the job's epoch named a member. That is too much if the parent is a subgroup. It is too
little because an epoch has one decision, which names only the first closure.

## Fix
A closure of the job's communicator now counts only if no open subgroup on this host could be the parent. Once the job's epoch has
failed, a waiting host also asks the members' hosts whether a member has no open communicator left. Such a rank can create no subgroup.

I first meant to send the parent's identifier to the agent, and to read the parent's decision. That has the second defect again.

## Cost
While such a formation waits, each host sends up to 8 small messages in each 1/32 of the timeout. A member that closes the parent,
but keeps running with another communicator, may still be awaited until it closes that one or `--recover-timeout` expires.

## Test
In `tests/process/collectives/ended_subgroup_test.cpp`, `ASubgroupSplitsAfterItsOwnRanksHaveClosedTheJob` and
`AMemberThatExitsAfterAnUnrelatedRankFailsTheFormation` fail without the fix. `AMemberThatClosesTheParentFailsTheFormationOfItsChild`
checks that a split of a subgroup still ends for a member that has left.
