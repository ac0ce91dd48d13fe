# A restarted rank could not rejoin if only some loops were in a call group

**Found by** an independent model tester of the client interfaces.

**Symptom.** One kill failed the job with `kMismatch`.

**Cause.** The restarted rank's entry call was fused into the group around the first loop, while the others made theirs in a later loop without a group.

**Fix.** A loop ends the open groups, and opens them again when it returns. That also replaces the code that restored them after a drain.

**Cost.** Calls in `on_start` and `on_finish` are no longer fused by a group around the loop.

**Test.** `EnclosedLoop.ARestartedRankRejoinsIfOnlyAnEarlierLoopIsInACallGroup`.
