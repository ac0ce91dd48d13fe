# A transient read error prevented later takeovers

An independent model tester of evictions failed one read of the trade file on each host while no ranks could move. The retry succeeded.
A host was lost later, nobody took its ranks, and the job failed at `--recover-timeout`.

## The cause

`InputFailureHandler` never cleared its `kDiskFailure` signal, and a host with a failed disk gets no ranks.

## The fix

A rank that has outlived the recovery clears the signal before its next read. It remembers the error, since a bad sector would otherwise
cause recoveries without end. That alone did not fix the tester's case: the loop had repeated a speculative `fold` without any recovery.
A successful `fold` of the earliest failed step therefore clears the signal too.

**Cost.** A second such error in a process that has outlived that recovery still fails the job, however much later it occurs.

## Test

`LocalDisks.HostsTakeOverRanksAfterATransientReadError`.

## Open

An independent model tester of that fix showed its cost: the second error fails all hosts although the rank could now move, which it did before the fix. Forgetting the first error once its step has been
applied is left to try. It has no test yet.
