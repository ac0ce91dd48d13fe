# A host that is lost after the loop's last barrier

**The find** (J4a, from the journal). Status 0 proves two copies at the commit, but only one at the exit.

**What is repaired.** With `checks_output_after_finish`, which the replay sets, every recovery before the loop's last
barrier restores the copies and repeats `on_finish`: `ClusterLaterStages.*` and
`ReplayOutcome.OutputThatIsLostDuringTheLastTasksIsRecomputed`. The ranks then declare the job complete, and no recovery
can follow. The outcome's audit fails the job only if a whole copy set is gone.

**Options for a host that does not answer that audit.** These were reasoned from the code, and none was built.

| Option | Consequence |
|---|---|
| Repair | It needs the ranks after the declaration, and then a further barrier, after which the same loss can occur |
| Fail unless every copy's host answers | It moves the last check from the barrier to the audit, and a host can still be lost between that and the exit. A host that is only paused then fails a complete night. It also ends the promise that a declared job survives the loss of one host, which `CommittedOutput.SurvivesTheLossOfOneHostOfEachCopySet` and `ClusterFinishedLoop.*` assert |
| Fail only if a running host reports its disk as replaced | The same promise, for `ClusterFinishedLoop.ItsOutputSurvivesADiskThatIsReplacedUnderARunningHost` |

**Open.** The behaviour is unchanged. A loss after that barrier leaves one copy with status 0, like a loss just after the
exit, and a resume restores the other. So does any loss after a loop without that option has returned.
