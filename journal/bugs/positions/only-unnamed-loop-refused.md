# The retry of a program's only unnamed loop was refused

**Found by** an independent model tester of restarts.

**Symptom.** A program with its own `recover()` ran one loop on subgroups, and then two calls on the job. The loss of a whole subgroup between these
calls gave `kInvalidArgument`.

**Cause.** The first call had ended the [block](restarted-subgroup-repeats-a-day.md), and any repetition of a finished unnamed block was refused.

**Fix.** A survivor now needs evidence of a later block: a `split()` after a finished block with no recovery between them, a new result, or a
`run_with_recovery`.

**Cost.** A later day looks like this retry if the fault precedes its split, and the survivors' results equal those of the first day.

**Tests.** `RestartedSubgroup.MayRetryTheOnlyUnnamedLoopAfterItsBarrierHasSucceeded`.
