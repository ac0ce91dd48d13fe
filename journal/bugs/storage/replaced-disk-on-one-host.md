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

## That fix failed a job whose host left after the declaration
An independent model tester of the fix drained or killed a host after `declare_job_complete()`, and let the others recover. The recovery marked that host's directory as lost, and the mark
overrode the declaration, although every disk was intact. Only a host that has lost a disk of its own now overrides it. Counting only the losses that a rank finds at its end would
miss one that a recovery has found, so a host also remembers the directories that it has revoked. It does not report those of a subgroup whose rank 0 is on another host, because that loop may have run again.

`LastLoop.AHostThatLeavesAfterADeclarationDoesNotFailTheJob` fails without the fix, and `ReplacedDisk.ThatARecoveryFindsAfterADeclarationFailsTheJob` covers the revoked directory.
With the first version of the fix, the latter got status 0 in 8 of 30 runs on overloaded cores. The other hosts still reported the mark as a failure, and a host whose own result was then a failure skipped its check.
After a declaration, a host now ignores other hosts' marks, and checks its own disks whatever its result.

## A rank that outlasted the wait after a declaration
Only a rank checked the disks, when it closed the job's communicator. If it ran beyond the coordinator's wait, its host failed alone.

**Fix.** The agent checks them 250 ms after it learns of a declaration, on a thread, if a rank is still connected. Its report overrides the declaration even without the host's result.
It checks only if those ranks have its own mount namespace and root, because a container's mounts would look replaced. If the new file system has files at the path, it leaves the comparison to the rank.
A longer wait would instead let a hung rank block a job that is declared complete, which the declaration exists to prevent.

**Tests.** `ReplacedDisk.FailsAllHostsIfItsRankOutlastsTheWaitAfterADeclaration` and `ReplacedDisk.DiffersFromADiskThatOnlyTheRankHasMounted`. **Cost.** One short thread in such an agent.

**Open.** Under another launcher, only the rank with the disk exits with 1 (`KnownIssueReplacedDisk.*`). Each rank there exits by itself, and no outcome is agreed. To fail the others, each would have to wait at
its exit for the check of the last rank, which blocks programs whose ranks end at different times. No protocol closes the window entirely, because a disk can be replaced after another host has exited.
`mpiexec`, `srun` and `torchrun` fail the job for that one status. A rank with its own mounts that outlasts the wait also still fails alone; it would need a thread of its own for the check, which was not built (`KnownIssueReplacedDisk.FailsAllHostsIfALateRankHasMountsOfItsOwn`).
