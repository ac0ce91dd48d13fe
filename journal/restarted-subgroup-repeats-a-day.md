# A subgroup whose ranks had all restarted repeated day 1 during the others' day 2

**Found by** the model that fixed [the case with a surviving member](subgroup-loops-of-two-days.md), as a limit of that fix.

**Symptom.** A program ran the manual's pattern for subgroups once a day, and did not omit finished days. All ranks of one subgroup were killed on day 2. They ran day 1 again,
and the barrier of the others' day 2 succeeded. If the others then declared the job complete, that subgroup's day 2 never ran.

**Cause.** Only members of a subgroup knew which loops it had run.

**Fix.** Call one `run_with_recovery` on the job a block. Each `split()` of the job now also gathers, for each rank, a hash of the configurations and results of the loops in its first
block, and every process keeps them. If a split creates a subgroup of restarted ranks only, the block ends with one more all-reduce. It fails on all ranks with `kInvalidArgument` if a
restarted rank has run exactly its first block again, while another rank has run a loop that is not in its own first block.

A rank that is lost between its first block and the next split has published nothing. Its new process then compares its configurations with those of another rank's first block.

| Option, none of which was built | Why not |
|---|---|
| Refuse when the repeated loop starts, or in the next call on the job | The manual tells programs to call a finished loop again after a recovery, to recompute lost output. Only the end of the block shows whether the current day followed |
| Let the restarted rank decide alone | All ranks may repeat the loop on purpose, and the others can declare the job complete first |
| Exchange the hashes at the end of every block | Ranks may leave a block further apart than the timeout, so it would fail healthy jobs |
| Keep the history in the launcher | It leaves with the host, which is the likeliest way to lose a whole subgroup |

**Cost.** `split()` reduces 20 bytes for each rank instead of 8. A subgroup that repeats its first block on purpose, while another runs new loops, is refused if all its ranks restart.
Calls inside the refused attempt have already returned, so a program must use its results only after `run_with_recovery` has succeeded.

**Open.** The repetition is still missed in these cases:

- The program calls `recover()` itself or uses `create_subgroup`. Then no call marks the end of a day, or none reaches the other subgroups.
- The other ranks complete no new loop in that block, or a second fault hits the added all-reduce.
- The loss falls between the first block and the next split, and the subgroups have different configurations or the days have equal ones.
- The restarted ranks omit the first block, but not a later finished one.

**Tests.** `RestartedSubgroup.*` and `SubgroupSequence.ASubgroupWhoseRanksAllRestartDoesNotRepeatAnEarlierDay`. `KnownIssueRestartedSubgroup.*` shows the first open case.

An independent model tester of this fix found the third case without identities. No surviving process has the lost rank's first result, so its repetition of day 1 looks like a valid restart that omits day 1.
Refusing both would fail valid programs, and the table above excludes an earlier exchange. `KnownIssueRestartedSubgroup.IsRefusedAfterARestartBetweenTheFirstTwoDaysWithoutIdentities` shows it.
