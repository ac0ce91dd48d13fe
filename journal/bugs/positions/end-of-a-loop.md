# A call after the last loop no longer survived a partition

**Symptom.** A loop's final barrier succeeds on the majority, and gives `kNoQuorum` on one host. That host enters the loop again, while the others
repeat the plain call after it. Version 0.3 recovered; with positions, the job failed with `kMismatch`.

**Options.** Version 0.3 sent a flag through the agents into each epoch's settings. That needs a field in three protocols. The position
already says when the question can arise: at the end of a loop, with no successful call since.

**Fix.** At that position, the program's `recover()` joins the exchange that a loop's entry and `restore_mark` make. A rank that has entered
that loop learns that it has returned elsewhere, and returns its own result. The others then recover once more, so that this rank's
next call fails as theirs did, and both programs run their recovery code. Runs without faults, and programs with marks, make no further call.

A restarted rank gets no result in this exchange. It would reach the survivors' position without the work that their subgroups have done since.

## A second `connect()` remains no recovery
The released manual never offered it. On 0.3, a program that connects for each day and skips a failed day summed day 1 of a restarted
rank and day 100 of the other, as 101. Without a restart a new connection still works, and so do loops with identities on successive connections.

**Test.** `ClusterOutcome.ACallAfterTheLastLoopSurvivesAPartitionInItsFinalBarrier`, which is unchanged from 0.3.
