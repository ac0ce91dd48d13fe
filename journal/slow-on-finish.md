# A slow `on_finish` failed a complete job

**Found by** an independent model tester of the core.

**Symptom.** Rank 0 spent 2 s in `on_finish`, without any fault. It was called 11 times, and the job then failed.

**Cause.** The barrier after the callback timed out, and every further attempt called it again.

**Fix.** After a recovery, the ranks first agree whether all of them had reached that barrier and have seen only timeouts since. If so, they repeat only the barrier. A restarted rank has not reached it,
so a death still repeats `on_finish`. I first meant to omit only the callback, but `on_start` would then run without an `on_finish` after it, and could undo the delivery.

An independent model tester of that fix paused a rank before a collective call in `on_finish`. A callback that returned after the failed call, or had only started it, counted as delivered, and its
result was lost with status 0. The flag now also requires that the rank's last call has succeeded; `SlowFinish.ItIsRepeatedIfItsOwnCallHasTimedOut` shows it. The next tester moved that call to a
subgroup, so no call of the thread may have failed during the callback either (`ItIsRepeatedIfItsCallOnASubgroupHasTimedOutToo`).

**Cost.** One short all-reduce for each attempt of a loop on a communicator that has recovered. The slow callback still costs one recovery.

**Test.** `SlowFinish.TheLoopSucceedsOnceAllRanksHaveReturnedFromIt`.

**Open.** A third tester found that this count is both too wide and too narrow. It includes a failure from which the callback has recovered, so that callback is repeated as before the fix. It omits a failure on
another thread, so a callback that discards it is no longer repeated. No fix was tried; counting the process's communicators that have failed and not recovered is left to try. `KnownIssueSlowFinish.*` shows both.
