# Subgroups mixed the days of different initial states

**Found by** an independent model tester.

**Symptom.** The initial state of `restore_mark` comes from a file, as the manual allows. The survivors had no stable mark, and returned to day 3.
A restarted rank had read day 5. A subgroup from `create_subgroup` summed 3, 5 and 3.

**Cause.** Each rank kept its own initial state, and only the next call of the job compared them. Calls of subgroups do not.

**Options.** A subgroup cannot inherit the mark's hash, because threads create subgroups between any two marks. The exchange in
`restore_mark` can carry it at no further call.

**Fix.** If the hashes differ, a new process gets the state of the processes that have restored before. Without such a process, all ranks get `kMismatch`.

**Tests.** `EqualCallCounts.ARestartedRankGetsTheInitialStateOfTheSurvivors` and `UnequalInitialStatesAreRefusedBeforeACallOfASubgroup`.
