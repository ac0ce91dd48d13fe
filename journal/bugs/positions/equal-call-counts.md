# Three programs reached different steps at equal positions

**Found by** an independent model tester, by reading which events change a position. Each call below succeeded with a wrong sum.

| Symptom | Cause | Fix |
|---|---|---|
| The first call overflows, and the program continues with step 1. A rank restarts, and its step 0 joins step 1 | Only successes counted, so both were at "the start + 0" | A position counts the epochs that have ended with a permanent failure |
| One rank calls `recover()` after step 0, and the others' step 1 fails. The repetition is refused, but succeeds after a second `recover()` | Any failed call cleared the flag for "before the next call", even the mismatch that it had caused. A timeout does the same | Only a successful call clears it |
| One `run_with_recovery` encloses a loop whose counter is outside it. A rank throws `RecoveryRequest` between step 2's call and the increment, and its step 2 joins step 3 | The request travels in a failed call, so the rank looked like the others | After a call of the attempt, the request sets that flag |

**What the third fix costs.** A program whose ranks all repeat the attempt from its beginning makes the same calls, and is now refused
too, unless it calls `restore_mark(job)`. The alternative was a rule in the manual and a wrong total for those who miss it.

**Wrong first versions.** Counting `kResourceExhausted` refused a valid job: the rank that cannot map an epoch makes no call in it.
Counting every failure also counted a loop's batches, which some ranks complete only after they have left the failed loop. Existing tests caught both.

**Still undecidable.** The job's first call fails because a rank dies, and the survivors skip it instead of repeating it. The library
sees the calls of a program that repeats its only scan, which must work. Comparing the survivors' inputs would be a guess: they can be equal
in two steps, and differ in a retry. The manual therefore requires the repetition, or marks.

**Tests.** `EqualCallCounts.*` and `KnownIssueEqualCallCounts.*`.

**Later.** The inputs are now compared; see [the remaining wrong results](../../decisions/remaining-wrong-results-of-calls.md).
