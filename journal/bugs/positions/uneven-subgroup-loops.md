# The manual's pattern for subgroups repeated its loops forever

**Found by** an independent model tester of the client interfaces.

**Symptom.** Without a fault, a job never ended if one subgroup's loop took 1.5 s longer than another's, and the loops had no directory.

**Cause.** The pattern's final barrier has the timeout of a call. Each retry ran both loops from step 0, so it timed out again.

**Fix.** The manual's pattern now omits the loop if all members of the subgroup have its result, so the second attempt succeeds. For programs with the earlier pattern, `run_with_recovery` fails after ten
consecutive attempts that only repeat finished subgroup loops and time out in the same call.

| Option | Why not |
|---|---|
| Extend the barrier's timeout while a subgroup makes progress | A call must return within its timeout |
| Return the earlier result from the repeated `run` | Equal arguments do not prove that it is the same loop |
| Limit all timeouts of `run_with_recovery` | An attempt may make progress that the library cannot see |

**Cost.** One timeout and recovery for each such block remain. The earlier pattern still needs `output.resume` or a longer timeout to succeed.

**Tests.** `UnevenSubgroups.*`.
