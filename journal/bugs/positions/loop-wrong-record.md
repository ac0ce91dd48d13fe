# A restarted rank got the outcome of another loop

A restarted process may omit finished loops, and receives the outcomes of the others from the [log](../../decisions/loop-sequences.md). Two bugs gave it
the wrong one, on that rank only, and the job exited with 0.

## An earlier loop's error
**Found by** an independent model tester of the loop. Day 1 threw, and its retry returned. A process that was restarted on day 3 omitted
day 1, and its call of day 2 threw day 1's error.

**Cause.** Successes were selected by their keys, but failures by their position.

**Fix.** A failure is a candidate like any other record. Among equal keys it precedes its retry, since a program may not omit a loop that has only
thrown. A loop that failed before its key was agreed has no signatures. It counts as an attempt of the call only if no other loop lies between
it and the call's match; otherwise the restart fails on all ranks.

## A stale `initial`
**Found by** the review of that log. Two days had equal settings and equal inputs in step 0. The new process omitted day 1, so it passed
day 1's `initial` to day 2, and got day 1's result.

**Cause.** The rank's own `initial` broke such ties. Also, a loop that the dead rank had not reached was excluded if the *sender* saw no tie,
although the dead rank's own input in step 0 can be equal on both days.

**Fix.** `initial` is no longer compared, and only an identity or a directory's path excludes a loop that the rank had not reached. Otherwise
all ranks fail with "give each loop its own output.identity".

**Why a refusal is the best outcome.** The stale call equals, in every argument and in every input that the process can compute, the first
call of a process that omits nothing. One needs day 2 and the other day 1, so any answer is wrong for one of them. Checking afterwards that
the process also calls day 2 comes too late: it has already used the result.

**Cost.** Loops with equal settings and neither an identity nor a directory no longer survive a death between two of them, nor any death if their inputs in
step 0 are equal on that rank. One test relied on `initial` in exactly that way, and now names its days. The simulator accepts the refusal only in
a program with equal settings, and then repeats the run with identities, where it must succeed.

## Tests
`ARestartedRankThatOmitsARetriedLoopDoesNotGetItsFailure`, `AStaleInitialCarryDoesNotSelectAnEarlierLoop` and
`AnEarlierLoopIsNotTakenForOneThatTheRankHadNotReached` in `tests/process/loop/loop_sequence_test.cpp`, and `tests/unit/loop/result_log_test.cpp`.
