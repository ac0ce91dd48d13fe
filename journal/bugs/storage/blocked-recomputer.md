# A recomputer that blocks

It was a known limit, and an independent model tester of storage showed that all launchers then wait forever. The ranks polled the
background thread without a deadline, and the loop's destructor joined it.

Each call of the recomputer now runs under the watchdog of file operations, with `io_timeout`. After a timeout the job uses the next repair
method, and the destructor detaches the thread. The call may return after the store is gone. So it appends to a buffer of its own, and the
thread checks the watchdog before it touches the store again.

**Cost.** One more copy of recomputed output. A thread cannot be ended safely, so a call that returns late runs the program's code after the
loop has returned. A recomputer that can block must therefore own its data.

Test: `BackgroundRepair.AfterABlockedCallTheRanksRecomputeTheirOwnOutput`.
