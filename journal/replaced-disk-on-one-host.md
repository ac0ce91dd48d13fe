# Only one host reported a replaced disk

**Found by** the model that wrote the [check of finished loops](loop-finished-output.md), which left it open.

**Symptom.** The file system with a finished loop's directory was replaced. If another host had declared the job complete, that host exited with 0. Under another launcher,
all ranks exited with 0, and one printed a message.

**Cause.** A declaration preceded every host's result. Under another launcher, rankscan set no exit status.

**Fix.** A result that reports lost output now overrides a declaration. The coordinator already waits for the hosts' results after one. Under another launcher, a rank that
knows of a loss when it closes the job's communicator exits with 1 instead of 0, which fails the job of `mpiexec`, `srun` or `torchrun`. A destructor cannot throw, and
exiting in it would skip the rest of the program, so an exit handler and a finalizer replace the status.

Reading that code showed a further case. A recovery after the replacement removed the host's last mount from the list, and the check at the end then printed nothing at all.

**Tests.** `ReplacedDisk.*UnderAnotherLauncher*` and `ReplacedDisk.FailsAHostThatHasDeclaredTheJobComplete`.

**Cost.** `HostCondition` has one more field, in an unreleased format. `dlclose` no longer unloads the library.

**Limit.** A host whose ranks run beyond the coordinator's wait still fails alone, and so does a rank under another launcher. Some such window must exist: a disk can fail
after the other hosts have exited. A longer wait would let a hung rank block a job that is declared complete, which the declaration exists to prevent. A collective check in the
destructor would block ranks that close at different times. `KnownIssueReplacedDisk.*` shows both cases.

## That fix failed a job whose host left after the declaration
An independent model tester of the fix drained or killed a host after `declare_job_complete()`, and let the others recover. The recovery marked that host's directory as lost, and the mark
overrode the declaration, although every disk was intact. Only a host that has lost a disk of its own now overrides it. Counting only the losses that a rank finds at its end would
miss one that a recovery has found, so a host also remembers the directories that it has revoked. It does not report those of a subgroup whose rank 0 is on another host, because that loop may have run again.

`LastLoop.AHostThatLeavesAfterADeclarationDoesNotFailTheJob` fails without the fix, and `ReplacedDisk.ThatARecoveryFindsAfterADeclarationFailsTheJob` covers the revoked directory.
With the first version of the fix, the latter got status 0 in 8 of 30 runs on overloaded cores. The other hosts still reported the mark as a failure, and a host whose own result was then a failure skipped its check.
After a declaration, a host now ignores other hosts' marks, and checks its own disks whatever its result.
