# Restarted subgroups were not checked after connect()

**Found by** an independent model tester of restarts.

**Symptom.** After a transient failure, the survivors closed the job's communicator and connected again. A restarted subgroup repeated day 1, which was summed with the others' day 2.

**Cause.** A process announced its records of loops only in `recover()`, so the new epoch had no [checks](order-of-subgroup-loops.md).

**Fix.** It announces them for every epoch of the job.

**Cost.** At least one more all-reduce in a `connect()` that follows a subgroup's loop.

**Test.** `SubgroupLoopOrder.RefusesARepetitionAfterANewConnection`.
