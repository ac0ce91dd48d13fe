# Open: a script's retry joins the others' next run

**Found by** an independent model tester of restarts.

**Symptom.** The script ran `program || program` for each value of `DAY`. A rank was killed after its last call of day 0, and its retry contributed
day 0 to the others' day 1.

**Cause.** Every rank connects with its second process and an equal command line, as in a job without a fault.

**No fix.** If the process fails after closing its communicator, only the script knows its status, and the connections equal those of the healthy job.
An earlier death is visible as an unclosed communicator. I did not build a refusal of that, because it would fail healthy jobs in which only some
ranks exit without closing. Each run needs its own arguments.

**Tests.** `KnownIssueProgramSequence.ARetryAfterTheLastCallJoinsNoSecondRun`.
