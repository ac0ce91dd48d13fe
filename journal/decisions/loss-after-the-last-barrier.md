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

**No protocol can promise two copies at the exit.** Suppose that host A exits with 0 at time t in a run without faults, and that B has a copy. The last message from B that has influenced A was sent
at some s < t, because messages take time. In a second run B is destroyed between s and t. A has received the same messages, so it exits with 0, and that copy is gone. A further round only moves s and t.
So status 0 can mean no more than that both copies existed at the last agreement. A third copy would keep two after one such loss, and `--output-copies 3` gives that.

**Limit.** The behaviour is unchanged. A loss after that barrier leaves one copy with status 0, like a loss just after the
exit, and a resume restores the other. So does any loss after a loop without that option has returned.
