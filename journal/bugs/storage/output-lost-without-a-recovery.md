# A job completed without a finished loop's output if no recovery followed the fault

**Found by** an independent model tester of the core.

**Symptom.** Three hosts finished a loop with local output, and their ranks then made no call. All remaining launchers exited with 0, and the reader reported a missing part.

| Fault on host 2 | The program then | Statuses before | After |
|---|---|---|---|
| Drain | declares the job complete | 0, 0, 143 | 1, 1, 143 |
| SIGKILL | declares it | 0, 0 | 1, 1 |
| Reboot with an empty output directory | declares it | 0, 0, 0 | 1, 1, 1 |
| That reboot, after its rank has exited with 0 | returns 0 | 0, 0, 0 | 1, 1, 1 |
| Its file system is replaced | calls `std::exit(0)` | 0, 0, 0 | 1, 1, 1 |

**Cause.** Only ranks [looked for a loss](loop-finished-output.md): in the merge that begins an epoch, and in the destructor of the job's communicator. A job can complete without either.

**Fix.** A host's output counts as delivered when its ranks have all exited with 0, or when the job is declared complete. Until then the host must stay in the job, and at any time a lost disk
that an agent finds overrides completion. The agents enforce that between epochs:
- A declaration takes effect only if no host that may hold output has lost its ranks since the latest epoch, and a later poll shows each such host as complete, or as responding with its stored state.
  Otherwise it waits for up to `--recover-timeout`, and then fails the job. The final barrier of a loop replaces the poll for 250 ms, so the replay declares as before. A complete result has the first check too.
- A launcher that returns in a running epoch looks for its stored directories once a rank has connected. A loss overrides a declaration, and its predecessor's result. The next epoch withdraws that report, because
  its merge finds the same loss, and the loop may then run again.
- An agent checks the disks before it reports a complete result, unless all its ranks have closed the communicator. It also notes the directories that the program has moved, for the host's next launcher.

| Option, not built | Why not |
|---|---|
| Let the coordinator require every holder's response for the outcome | It cannot tell a host that left before the declaration from one that left after it, without a further stored field |
| Always wait for a poll | A host that is killed just after the replay's last barrier would fail a replay that has finished |
| Record the hosts of each directory | It needs a new stored format, and a subgroup's record reaches other hosts without them |
| Check the disks in an exit handler of the rank | `_exit` and `os._exit` skip it |

**Tests.** Seven tests of `OutputWithoutRecovery.*` and two of `UnclosedCommunicator.*` fail without the fix. The other seven cover shared directories, moved and deleted output, a host that returns in time, and a
rank's own mounts. My first drain tests omitted `--takeover-after`, and so tested a stop. My first version accepted any poll after the declaration, but a running coordinator lists a host for 0.6 s after
its last response. An overloaded test run showed that with status 0, so the declaration now waits that long if it finds a coordinator (`ACrashBetweenTwoPollsFailsTheJob`).

**Cost.** None of this was timed. Only a job with a finished loop in local directories pays.
- A declaration that does not follow a loop at once waits for an election and a poll, and for a paused or absent host.
- A record names no hosts. For a loop of an earlier epoch, and for a subgroup's directories other than its first, any other host may be the holder. So the loss of a host just before the declaration can fail
  a job whose output is whole (`KnownIssueOutputWithoutRecovery.*`). So can that of a host which has shared its directory with only some of the others, and a reboot that loses the state directory but keeps the output.
- An agent starts one more short thread. If its ranks have not closed the communicator, its result waits up to 3 s for a blocked disk.
- `Poll`, `HostCondition` and `CompletionNotice` have one more field. No stored format changes.

**A second review.** An independent model tester of a job's end found five problems in that fix. Three are fixed:

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A drain, a stop or a signal ended the last rank while its declaration waited, and the job exited with 143 or 137 (21 of 21 runs; 0 before the first fix) | The agent reported its result, and the job ended before the poll | The result waits for the declaration, for up to 3 s. Without that limit, a lost host would delay a stop or a failure by `--recover-timeout` | `ADeclarationOutlivesTheLastRank` |
| A host returned with only `lost+found` at the output path, and the job exited with 0 (4 of 4) | Any entry counted as the output | The agent looks for `manifest.json`. A mount point may stand for moved output, so there it only ignores `lost+found` | `ARebootWithOtherEntriesInTheOutputDirectoryFailsTheJob` |
| A script moved the output off an otherwise empty file system, its launcher restarted, and the job failed (3 of 3; a regression) | The next launcher took the empty mount point for a loss | If the mount point is empty after the move, the entry gets an empty `Mount`, which no agent checks. The stored format is the same | `MovedOutput.*` |

Each test fails without its fix. The tester's scripts then gave the expected statuses in 9 of 9, 4 of 4 and 3 of 3 runs. Skipping every moved directory would be simpler, but would miss
the loss of output that was moved within its file system. The other two are open, and no fix was built:
- **A host dies inside a loop's final barrier**, for example while rank 0 is in `on_finish`. The barrier proves only that each host had entered it, so it succeeds, and a declaration in the next 250 ms
  skips the poll. The other hosts exit with 0, without that host's part (4 of 4, and also before the first fix; `KnownIssueOutputWithoutRecovery.ACrashInTheFinalBarrierFailsTheJob`). A replay has
  the same window, of about one barrier. A poll after a barrier that a view change has decided would close it. But a replay whose output is whole on the absent host's disk would then wait for
  `--recover-timeout` and fail, where it now succeeds.
- **A script unmounts the disk after a program that calls `exit(0)`**, as in `program && mv output archive && umount`. The job fails although nothing is lost (4 of 4; a regression;
  `KnownIssueUnclosedCommunicator.AScriptMayArchiveTheOutputAndUnmountItsDisk`). The agent checks when the script exits, and cannot tell this from a lost disk. A check when the program
  disconnects would race with the script, so the status would vary between runs.

A killed agent still loses a waiting declaration, and the job then fails. If the output directory is itself a mount point, any entry other than `lost+found` still counts as its output. Neither has a test.

**Open.** An agent cannot check the paths of a rank in a mount namespace of its own. If such a rank does not close the communicator, or its host reboots and no recovery follows, a replaced disk stays unnoticed
(`KnownIssueUnclosedCommunicator.*`). The same holds for a reboot if the job ends before a new rank has connected. Entering the rank's namespace needs privileges, and keeping it open would keep its file systems mounted.

## Open after the last correction

An independent model tester of the recorded check found these. No fix was tried, for lack of time. The first three follow the exit of a host's ranks, while another host still works.

| Case | Result | Cause | Test |
|---|---|---|---|
| The host returns with `manifest.json` but no parts, as after a rollback | Status 0 without that output, 4 of 4, as before | The agent looks only for the manifest | `KnownIssueFinalDiskCheck.AReplacedFileSystemWithOnlyAManifestIsLost` |
| The script has archived the output but left other entries, and a reboot empties the file system | Status 1 with all output readable, 8 of 8; a regression | The agent cannot tell whether a remaining entry is the archive | `KnownIssueFinalDiskCheck.OutputThatWasMovedElsewhereIsNotLostWithItsEmptyDirectory` |
| The script has archived the output and unmounted its disk, and the launcher restarts | Status 1, 4 of 4; a regression | The check at the exit ignores that loss, but records nothing for the next launcher | None |
| A host with output is killed, the others declare the job complete, and all launchers get SIGTERM | Status 1 instead of 143, 5 of 5. Before these fixes it was 0, without that output | The result's wait of 3 s and the coordinator's of 3.75 s exceed the 5 s for which a stopping host stays | None |
