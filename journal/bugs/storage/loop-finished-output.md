# The job's outcome did not depend on the output of its finished loops

**Found by** an independent tester of the [first fix](loop-earlier-output.md) (the first three rows), and an independent model tester of storage (the
others). The second one's scripts were lost, so those four were reproduced from its summaries and the code, and may differ from its cases.

| Symptom | Cause | Test |
|---|---|---|
| Status 0 after a host had left during plain calls that followed the last loop, or a loop on a subgroup | Only a later loop on the same communicator checked | `LastLoop.*` |
| Status 0 after all ranks had restarted, a host had left, and the next loop had no output | Only a loop with output read the launcher's record | `OmittedOutput.OnALostHostFailsAJobWhoseNextLoopHasNoOutput` |
| Status 0 after a disk was replaced between two loops | A host counted as its disk | `ReplacedDisk.*` |
| Status 0 after all ranks had restarted, and one host had lost its disk | The revocation changed only the ranks' log, which was empty | `OmittedOutput.OnADiskThatItsHostOutlivesFailsTheJob` |
| Status 0 after the restarted program had omitted one loop and repeated the next | A repeated loop skipped the check, and no other followed | `OmittedOutput.OnALostHostFailsAJobThatRepeatsOnlyALaterLoop` |
| "The output of step loop 1 is incomplete", although it was whole, in a resume on one more host | The first creation of a directory for an existing run counted as a lost disk | `NewDirectory.AfterARecoveryIsNoLostDisk` |
| The same, after a later recovery | That flag was never cleared | `NewDirectory.BeforeARecoveryIsNoLostDisk` |

Each row's test fails with the previous library and launcher. The common cause is that loops decided. A loop cannot know whether the program
will repeat an earlier one, and there may be no later loop.

**Fix.** There is one record, a file of the launcher for each host. It lists the directories of each finished loop, and those that this host holds.
Hosts change only between epochs, so `connect()` and `recover()` merge the lists, and mark the directories that no host holds. A loop that
runs again replaces its entry. If a mark remains when a host's ranks have exited, the host's result is a failure, and so is the agreed outcome. A rank
that knows of a mark does not declare the job complete. The holders in the log, their revocation, `was_directory_missing` and the exemption of repeated loops are gone.
A later loop still throws for a marked loop in its log, so that a program learns of the loss before `on_finish`.

A host holds a directory for as long as the root of its file system has the same id, inode and birth time. A program that moves or deletes its output changes
none of them. The disappearance of a directory that a loop had open also counts as a lost disk. In both cases the host then looks for the files, and keeps what it finds.

| Option, not chosen | Why not |
|---|---|
| Let the agent compare the holders with the last membership | A membership names agents, not launchers or disks. A spare would have no record, and its declaration would win |
| Merge in every recovery | Programs without output would pay for it. A bit in the hosts' conditions now tells whether any has a record |
| Take a missing parent directory for a lost disk | A program may write below a temporary directory, and delete that. The former test of a replaced disk only renamed the parent, which no check can tell from such a program, so it now mounts another file system |
| Look for a lost directory at the path of the host that left | I built this first, and eight tests passed a lost host's directory as held, because virtual nodes see each other's paths. An automounter would do the same. A host now looks only at a path that all hosts had, or at its own |
| One file for all virtual nodes, as before | They would know more than real hosts, and the tests would hide the limit below |

Before the test of a stop existed, real launchers exited with 1 in that case without a message, because a launcher prints no failure after a signal.

**Real launchers.** Three launchers with a bind mount each ran two loops, and then plain calls. A host that returned under a new launcher gave status 0 with its disk, and 1
with an empty one. Draining all three to spares, one after the other, gave 1. Eight jobs of 150 loops, each with 170 to 290 random kills of ranks, all gave 0.

**Cost.** None of this was timed.
- Once a loop has finished in local directories, or on one host, each recovery makes about ten more collective calls, whose size grows with loops times directories.
- A loop with output ends with a few more calls, and lists its directory once more on one host too.
- A job that has lost such output fails even if the program catches the loop's error, and a stop then exits with 1 instead of 143.
- Two cases need a resume although the files exist. One is a host that leaves after the last loop, if each host had a path of its own on a shared file system. The other
  is a directory that the program has moved, if its only host then leaves or restarts its launcher.
- `AttachRequest`, `HostCondition` and `PolicyState` have one more field, in formats that are unreleased. A launcher has one more descriptor for each virtual node.

**Former limits.** A record spread only in a recovery. If all hosts of a loop leave before one, as the only host of a subgroup can, no other host knows of the
loop. The record would have to reach a majority before the loop returns, and a subgroup has no call that reaches other hosts. The agents could store a bit for each host in a new
membership. But without the record the job could tell neither a shared directory nor a repeated loop from a loss, and would fail the documented recovery of subgroups. [The agents now
send the record itself](../positions/loop-record-on-a-majority.md).

A disk that is replaced after the last loop is known only to its host. If another host declared the job complete first, [only the launcher with that disk exited with 1](replaced-disk-on-one-host.md).

## Upgraded loops shared one entry
An independent model tester of this fix let the previous release start two loops without an identity. Their manifests have no origin, and their run ids are equal, so the second loop replaced the
first one's entry, and the job exited with 0 without a lost host's output of day 1. The id of such a loop now includes rank 0's path. If that rank moves to a host with another path and the loop is
repeated, the job can fail although the output is whole. Test: `OutputHolders.OnlyUpgradedLoops*`.
