# A slow `on_finish` failed a complete job

**Found by** an independent model tester of the core.

**Symptom.** Rank 0 spent 2 s in `on_finish`, without any fault. It was called 11 times, and the job then failed.

**Cause.** The barrier after the callback timed out, and every further attempt called it again.

**Fix.** After a recovery, the ranks first agree whether all of them had reached that barrier and have seen only timeouts since. If so, they repeat only the barrier. A restarted rank has not reached it,
so a death still repeats `on_finish`. I first meant to omit only the callback, but `on_start` would then run without an `on_finish` after it, and could undo the delivery.

An independent model tester of that fix paused a rank before a collective call in `on_finish`. A callback that returned after the failed call, or had only started it, counted as delivered, and its
result was lost with status 0. The flag now also requires that the rank's last call has succeeded; `SlowFinish.ItIsRepeatedIfItsOwnCallHasTimedOut` shows it. The next tester moved that call to a
subgroup, so no call of the thread may have failed during the callback either (`ItIsRepeatedIfItsCallOnASubgroupHasTimedOutToo`).

A third tester found that this count was both too wide and too narrow. It included a failure from which the callback had recovered, so ten timeouts failed the loop. It omitted a failure on another thread.
The rule is now that the callback must leave the process's set of failed, unrecovered communicators unchanged. A closed communicator stays in the set. I first planned to compare the set's size, but a repeated
callback that recovers one subgroup and fails on it again leaves the size equal. The process keeps the sum of those epochs' random ids instead. A failure on an unrelated thread repeats the callback, which is safe.

A callback that discards a subgroup's failure is not repeated if the job's final barrier succeeds. That is as in earlier releases, and intended: the program was given the failure, and may have handled it.

**Cost.** One short all-reduce for each attempt of a loop on a communicator that has recovered. The slow callback still costs one recovery.

**Tests.** `SlowFinish.*` and `SlowFinishAfterFailure.*`.
