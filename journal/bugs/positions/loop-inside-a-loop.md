# A restart mixed a loop with the loop around it

**Found by** an independent model tester of the client interfaces.

**Symptom.** A rank was killed in a loop that ran in another one's `on_finish`. The survivors' `apply` got 58,029 instead of 87,000, and the job failed only later.

**Cause.** A loop's position is the end of the result log, and the outer loop has no record there yet. The restarted rank's outer loop therefore paired with the others' inner one.

**Fix.** A loop on a communicator that is in a loop is refused. A loop on a subgroup is still allowed, since it passes a lost rank on to the outer loop. Letting the inner loop do the same
would need a log whose records can be withdrawn when `on_finish` is repeated; I did not build that.

**Cost.** Such a program must run its loops one after the other. The changelog has that step.

**Test.** `EnclosedLoop.ALoopInsideAnotherLoopOfItsCommunicatorIsRefused`.
