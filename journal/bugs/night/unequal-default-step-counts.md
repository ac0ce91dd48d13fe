# A host with a trade file could not join hosts with its shards

**Found by** an independent model tester of the operator's tools.

**Symptom.** Without `--steps`, the job failed at its start with "the --steps is 3 on rank 0, but 1 on rank 2".

**Cause.** Shards store a step count, and a file's default depends on the job. The ranks [agreed](resumed-step-count.md) only on a count that was given or in an output directory.

**Fix.** That all-reduce now carries the defaults too, with a lower priority, and prefers the count of shards. With `--position-limit` the count affects the books, so unequal defaults are still refused.

**Test.** `ResumedStepCount.AHostWithATradeFileTakesTheStepCountOfAnotherHostsShards`.

**Cost.** No further call.
