# An interrupt during a short partition gave `kNoQuorum`

**Found by** an independent model tester of the core.

**Symptom.** `on_idle` returned false on a host that was cut off for 0.75 s. Its rank got `kNoQuorum` after 0.53 s of its 2 s, and the others
`kInterrupted`.

**Cause.** An interrupt moved the call's deadline to the present, which started the view change timeout of the whole host. The fix in
`early-no-quorum.md` had missed this path.

**Fix.** An interrupted call keeps its deadline. A call without a timeout gets one 10 s later, because Ctrl-C would otherwise never end it on
a host without a majority. That now also holds if the rank has reported another error before. The call's deadline and the triggers in
`restart-and-pause-no-quorum.md` are the only other paths that start the timeout; `fail_call` cannot raise `kTimeout`.

**Cost.** On a host that stays cut off, an interrupted call returns at its timeout instead of after the view change timeout, and after
12 s instead of 2 s with `--timeout none`.

**Test.** `Interrupt.GivesAllRanksOneStatusIfTheMajorityReturnsBeforeTheDeadline` fails without the fix.
`Interrupt.EndsACallWithoutTimeoutOnAHostWithoutMajority` shows the bound.
`KnownIssueInterrupt.*` shows the two outcomes of a longer partition.
