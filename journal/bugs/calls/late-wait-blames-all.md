# A rank that slept between start and wait got all ranks blamed

**Found by** the history check; an independent model tester reproduced it. `failed_ranks()` had all six ranks for one that slept.

**Cause.** A long call advances only on ranks that wait for it. All lanes stalled in the same segment, so none had entered less than another.

**Fix.** A leader already publishes whether it waits. A report lists the unfinished leaders of a pipelined call that do not, and a timeout names
only those if others do wait. A rank that polls with `test` counts as not waiting.

**Wrong at first.** The new clause also applied if no leader waited, and then hid "messages are lost" from a program that only polls.
`Simulation.TimeoutFromLossNamesNoRankAsLate` found that.

**Test.** `LeaderFaults.ATimeoutNamesOnlyTheRankThatDoesNotWaitForALongCall`.

The manual also said that mismatched overlapping batches can give `kTimeout`. Commit 33f67e1 had fixed that, with `BatchMismatch.*` and
`Simulation.AMismatchAmongBatchesIsNoTimeout`, and the tester could not reproduce it. Only the sentence had remained.
