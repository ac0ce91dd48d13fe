# A call returns after its timeout if the rank gets no core

**Found by** the history check. An independent model tester reproduced it with a rank at nice 19 that shared its core with 12 busy processes:
the call returned after 3.5 s with a timeout of 2 s.

**No fix exists.** A call returns only when its thread runs, and the kernel gives an ordinary thread no bound on its wait for a core. At nice 19
against 12 processes at nice 0, its share is 15 / (15 + 12 × 1024) of the core, so a slice of 3 ms is followed by about 2.5 s without one (computed).
To the library that equals a stopped process, whose time the promise already excludes.

| Option | Verdict |
|---|---|
| A greater reserve | Any reserve is exceeded by some load, and it shortens the pauses that a call survives |
| Count the time without a core towards the view change timeout | The rank still returns late, and a paused host would give up before its agent has heard the decision, which is a mixed outcome |
| Real-time priority while waiting | It needs a privilege, overrides the user's choice, and starves the ranks that are waited for |

Nothing was changed. `KnownIssueLateOutcome.ARankThatWaitsLongForACoreReturnsWithinTheTimeout` is expected to fail. It runs a rank on a model clock
four times in each timeout, and so shows the second option's effect without depending on the scheduler.
