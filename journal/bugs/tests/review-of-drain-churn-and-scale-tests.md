# Existing tests that the fixes of drains, churn and large jobs changed

A model reviewer, who wrote none of these changes, compared each test and checker with its form at d9b79fb7.

## Drains

| Change | Verdict |
|---|---|
| `RanksThatKnowOfNoSet...`, which expected 1, became `ASetThatAllRanksHaveForgottenIsHandedOver` | Stricter. It requires 143, deletes the host's directories, and the job then checks every cell |
| Two `KnownIssueDrain` tests became ordinary tests | Stricter. One requires the refusal that was missing, and the other a handover |
| `ARunningStageOfASubgroupPreventsARelease` became four tests | Confirmed. Its tasks needed no file, so its status 1 was the defect. Where only the drained host can run them, two tests still require 1 |
| Three tests of a subgroup's set have `--grace-period 5s` | Confirmed. The drain now waits for a handover. They still require 1 and its message |
| `AReturnedHostGetsRanksWhileADrainWaitsForTheStage` holds the job's end | Confirmed. Its assertions are unchanged |
| `inject_file_fault` replaces `kill_at_fsync` | Equal. With an empty path it counts the same calls, and kills before the call |
| `kill_process_tree` kills children first | Equal. It still stops the launcher and all descendants before the first kill |
| Both `read_export` functions refuse duplicates | Stricter. Only the files that a test has gathered itself may exist twice |
| The night's campaign | Stricter. No drain may end with 1, replaced launchers are checked too, and two hosts with ranks may not have one exported file. It still accepts an equal copy on a host without ranks, and 1 from a launcher that has started after the job's end |
| `check_lifecycle` | Stricter. A fault of another host excuses only a drain that has reached its time limit |

## Churn

| Change | Verdict |
|---|---|
| `KnownIssueHostChurn` became `NetProgress` | Justified, because the bound is no longer in `RecoveryPolicy`. But it was weaker: its attempts lost ranks and never a host, and a change of hosts was what reset the old count. `ALoopEndsIfEachAttemptLosesAnotherHostAtTheSameStep` restores that case. It takes 22 s, and up to 40 s under ASan |
| `KnownIssueDirectoryIdentity` was merged into its neighbor | Stricter. It covers the points of both, also with a leftover copy |
| The disk model allows the rename of another job's manifest, and no longer its removal | Confirmed. One permission replaces another |
| `PartitionsShareFiles` has 1,024 partitions instead of 64 | Confirmed. The defect was a file count that grew with the partitions, and at most 16 files is a tighter ratio. A rank with up to 64 partitions still has a file for each |

## Large jobs

| Change | Verdict |
|---|---|
| `ALeaderKeepsItsConnectionsTo200Hosts` became `...ToAllHosts` | Stricter, with 300 hosts and closed listeners. It sets the client's limit itself, so no test covers that call in `HostNetwork` |
| The servers of `LeaderGroupTest` have the real message limit | Confirmed. A request now carries the values of a subtree |
| Values travel up a tree with 64 children | The test of all values has too few hosts to reach its second level, and the new large test checked only each host's own value, which was equal in all gathers. Both now compare all values of each gather |
| `task_dispatcher_test` uses maps | Equal |

## Repetitions

22 new or changed process tests ran 20 times beside a load of 20 times their cores, and about 12 times with an `fsync` of 100 ms.
The four doubtful ones then ran 20 times with that `fsync`, and those of drains and loops 5 times under ASan.

- `AHostFirstFinishesTheStageThatNeedsItsFiles` failed 12 times of 20. The agent ignored a release that arrived after its epoch had failed.
  With b044d49b it passed 20 times of 20, and as often with the slow `fsync`.
- `AllLeadersHandOverTheSameSets` failed in half of the runs under `strace`, always with lost heartbeats of the drained host. The first guess was a blocking
  `fsync` in its agent, but the trace had none. On SIGTERM the agent calls `getpgid` for each process of the machine, which had 1,256, and `strace` slows each call.
  In a namespace with only the test's processes it passed 20 times of 20. No run without `strace` failed.
- `strace` itself failed twice with an error of `PTRACE_LISTEN`, in a test that stops processes.
- The test of restorations did not fail, but had a race: a data set's restoration counted as advancing only once its worker ran, so a loop
  could end its wait before that. It now counts from its submission, as the output's does. No test can delay that worker, so none shows the race.

ThreadSanitizer ran the unit tests of inputs, stages and the request server, and 11 process tests of stages and drains. It reported no race but that
of an exception's reference count, which `tests/threads/CMakeLists.txt` explains. It reports a server's last exited worker as a leak if the process exits first.
