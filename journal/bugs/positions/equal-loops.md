# Loops with equal settings were taken for one another

**Found by** an independent model tester, except the second case, which the [design](../../decisions/positions-and-marks.md) had accepted.

## A retry joined the next day's loop
**Symptom.** Each day is a `run_with_recovery` around a loop without an identity. One rank repeats day 0, after a `RecoveryRequest`, or after
`kNoQuorum` in a barrier that succeeded elsewhere. Its loop joined the others' day 1: the carry was 500 instead of 300 and 600. No rank restarted.

**Cause.** A loop's entry accepts any position, because a restarted rank must reach it. It compared only the settings and the number of loops.

**Fix.** If a process has already got a result for these settings, it offers its position and the number of its own `recover()` calls
at the call of the loop. Different offers fail. A new process offers nothing, and the result log refuses it if the choice is ambiguous.
Real partitions reached this refusal in 2 of 10 runs of such a program.

## A new process omitted a loop
**Symptom.** A program records a day as finished in `on_finish`. A rank dies there, omits the day, and gets its result for the next one.
In a second form, all ranks restart between two days that resume one path, and day 2 returned day 1's stored result: 20 instead of 40.

| Option | Verdict |
|---|---|
| Hand out a retained result only for a loop with an identity | It removes neither form. In the first the loop still runs, and in the second no rank has a result |
| Refuse a new process after the last step of a loop without an identity | It fails every program of one loop after a kill in `on_finish` |
| Refuse every second loop without an identity | It breaks programs that can never restart, such as tests and notebooks |
| Refuse a second one with equal settings, if ranks can restart and there are no marks | Chosen. Such a program could already not survive a restart after its first loop |

The launcher tells the ranks whether they can restart. A retry after `recover()`, an exception or a stop is accepted. A restarted rank
never joins a subgroup, so there only a second loop that resumes the same path is refused.

**What remains.** The refusal comes at the second loop. A program that fails in this way in every run without faults still gets the
wrong result if the fault comes first. Recomputing a finished run without an identity would close the second form, but needs a new run id within one launch.

**Later.** The second form is now recomputed; see [the remaining wrong results](../../decisions/remaining-wrong-results-of-calls.md).
