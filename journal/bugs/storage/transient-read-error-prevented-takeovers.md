# A transient read error prevented later takeovers

An independent model tester of evictions failed one read of the trade file on each host while no ranks could move. The retry succeeded.
A host was lost later, nobody took its ranks, and the job failed at `--recover-timeout`.

## The cause

`InputFailureHandler` never cleared its `kDiskFailure` signal, and a host with a failed disk gets no ranks.

## The fix

A rank that has outlived the recovery clears the signal before its next read. It remembers the error, since a bad sector would otherwise
cause recoveries without end. That alone did not fix the tester's case: the loop had repeated a speculative `fold` without any recovery.
A successful `fold` of the earliest failed step therefore clears the signal too.

## A second error failed the job

An independent model tester of that fix showed its cost. A rank that had outlived one recovery failed all hosts at any later error, although
its host could now be evicted.

One rule now replaces the case of the repeated `fold`: a rank forgets its errors, and withdraws its signal, once it has applied the last step that failed.
A bad sector prevents that, and so still causes only one recovery. Each further recovery is for a later step, so they end. `--verify` now also reads again after the
recovery; it had rethrown the stored exception. No test covers that part.

My first version forgot an error at any progress of the job, but needed the special case beside it. I also suspected that two consecutive errors,
which cause no recovery, left the signal set. The test showed that they did not.

**Cost.** A disk with many transient errors whose ranks cannot move now slows the job with recoveries instead of failing it.

## Tests

`LocalDisks.HostsTakeOverRanksAfterATransientReadError` and `TransientReadErrors.AHostSurvivesSeveralAndTakesOverRanksAfterwards`.
