# The check of restarted subgroups overwrote a batch's view

**Found by** an independent model tester of restarts.

**Symptom.** In a valid program, one rank restarted after a subgroup's loop. Later a batch's writer read the prefix of the previous batch, and all ranks got -3 instead of 600.

**Cause.** [The check](order-of-subgroup-loops.md) ran before the writer. It had the batch's stride, so its input went to the slot of that prefix. The design had considered the order of calls, but not the lifetime of their memory.

**Fix.** A call reads the views of earlier results before its check is entered. The writer runs on private memory, at the time when it would run without checks.

| Promise between two calls | With a check |
|---|---|
| A view is valid in the next call's writer | Fixed |
| A view as the next call's input or initial value (not promised) | It is copied first |
| `start_batch` waits only until fewer than `concurrency` batches lack their values | Fixed. It had waited for all ranks, which could deadlock |
| An unread result, or one with output buffers, survives later calls | The check stages it, as any call does |
| `Status::sequence()` and the number of calls in the statistics | The check has its call's number, and is not counted. Its rounds, applications and messages are |
| A group's calls read their inputs when they start, and fail together | The checks are queued only when the group is sent |
| The lane calls of a step loop | They have no check |

| Option | Why not |
|---|---|
| Queue the check after the call (not built) | It would commit the call that it must fail |
| Give the check its own slots (not built) | Every lane would need another entry and inbox, and `start_batch` would still wait |

**Cost.** After such a restart, one allocation and one copy of each batch's input. Not timed.

**Tests.** `SubgroupLoopOrder.TheCheckPreservesTheViewsThatTheNextCallReads` and `ConcurrentBatchesDoNotWaitForTheCheck`.
