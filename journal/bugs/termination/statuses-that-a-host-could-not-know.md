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

## Open: a drain during `on_finish` stops a complete job (L18)
The ranks exit without a declaration before they have answered the drain, and status 0 of a signalled host's ranks is no
success. Nothing is lost, and `declare_job_complete()` avoids it. Test: `KnownIssueFinishedLoop.*`.

- **Built, and removed:** the loop answered the drain after `on_finish`. A rank that moves after the last step of a loop
  without an identity is refused, so the tester's job then failed instead of stopping. The further call also broke six
  tests of the final barrier and of an `on_finish` on one rank.
- **Not built:** counting that status as a success if no rank handles SIGTERM. It must inspect every thread, because a
  process that waits in `sigwait` looks like one without a handler, and it may exit with 0 because of the signal.
