# Statuses that a host could not know

**Found by** model testers of the operator's commands (O2, O20) and of loops (L18), and model reviewers (R3, J5).

| Find | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| O20 | A host that was cut off and stopped exited with 143 and "the job was stopped", while the job completed | Only a host in a copy set needed an agreed outcome or a drain for that status | Every host that has been in the job needs one. A host for whose data the job stops exits with 1 too | `ClusterStop.TheCommandFailsIfItsHostIsCutOffAndTheJobContinues`, `LauncherResult.*` |
| O2 | `rankscan stop` exited with 0 at a restarted host, and the job ran on | The host answered "no job" without reading its state file | It answers that it has not rejoined, and the command exits with 1 | `ClusterDrain.TheStopCommandFailsAtAHostThatHasNotRejoinedItsJob` |
| R3 | A launcher hid the agreed failure, such as lost output | It printed that only if the exit status differed from its own first failure's | It compares the messages | `JobStatus.PrintsTheAgreedFailureOnce...` |
| J5 | Under another launcher all ranks exited with 0 after a finished loop's disk was replaced | Those hosts agree on no outcome, so no audit ran | A rank of each host checks its disk at exit, and exits with 1 | `FinishedLoopUnderAnotherLauncher.*` |

**Cost.** A host whose ranks have succeeded, and which SIGTERM ends before the outcome, now exits with 1. `dlclose` no
longer unloads the library.

**Open.** Under another launcher only the host with the disk fails (`KnownIssueReplacedDisk.*`), which fails the job of
`srun`, `mpirun` and `torchrun`.

## A drain during `on_finish` stopped a complete job (L18)
The ranks exited without a declaration before they had answered the drain. Status 0 of a signalled host's ranks was no success, because a program may answer SIGTERM
that way, and the first exit on another host turned the drain into a stop.

**Fix.** Status 0 counts if the rank cannot have known of the drain. It has three ways to learn of it, and each is excluded:

| Way | Evidence against it |
|---|---|
| The signal | The launcher passes SIGTERM on as another signal, so the agent knows whether it got one itself, as it does when a scheduler signals all processes. No rank has a handler either |
| `poll_job_request()` | The call marks in shared memory that it has returned a request. A rank that then exits with 0, on any host, stops the job |
| A failed call | The host's epoch has not failed |

While that holds, the coordinator does not stop a job in which a rank has exited, for up to three fifths of `--grace-period`. **Tests.** `DrainInOnFinish.*`.

**Limit.** A rank that may have known of the drain, and exits with 0, looks the same whether it has finished or has given up. Only `declare_job_complete()` tells them apart, so that job stops.

- **Built earlier, and removed:** the loop answered the drain after `on_finish`. A rank that moves after the last step of a loop
  without an identity is refused, so the tester's job then failed instead of stopping. The further call also broke six
  tests of the final barrier and of an `on_finish` on one rank.
- **Not enough:** the absence of a handler alone. A process that waits in `sigwait`, or whose handler resets itself, looks like one without.
