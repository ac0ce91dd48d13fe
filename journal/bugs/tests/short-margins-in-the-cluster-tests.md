# Short margins and unobserved events in the tests of launchers, memberships and histories

**Method.** Load alone found nothing: these tests passed in every repetition of the suites at four times CI's density. So a tool paused random threads of the tests and their jobs with `ptrace`,
for 10 to 250 ms, each with a probability of 0.5 to 2.5% in every 10 ms. A pause exposes an order or a margin that a busy scheduler reaches once in thousands of runs.

| Test | Found by | Cause | Change |
|---|---|---|---|
| `history.survivors` | Pauses | With `--timeout 600ms`, a view change waits 28 ms for a host's report. A later host counts as paused, and `survivors` lets its outcome differ | `--timeout 8s`, which waits 375 ms. The checker still limits each wait to 600 ms |
| `Faults.ARankThatResumesNearTheDeadlineGetsTheSameOutcome` | Pauses | With `--timeout 400ms`, an agent that is 100 ms late gives its ranks `kNoQuorum` | 1,600 ms, with the same offsets of the pauses from the deadline |
| `Trace.HasAFailedCallAndItsRecovery` | Reading | The same, with 125 ms | 2 s |
| `history.late-hosts*` | Logging the step at the last fault's end | The loop must outlast the faults. `late-hosts-partitions` had used 67 to 82% of its steps under ASan and load, and 40 to 49% in release. The other scenarios used at most 44% | Three times the steps |
| `ClusterFinishedLoop`, six tests with a subgroup | Delaying each `fsync` by up to 200 ms | The other ranks waited for the subgroup's whole loop in a barrier with a timeout of 2 s | They wait on a communicator with a longer timeout |
| `ClusterFinishedLoop.ARebootOfBothHostsOfACopySetFailsTheJob` | The same | Unless both reboots took under 0.6 s, the new ranks' failure reached host 0 first. A launcher prints no second failure with the same status | Those ranks do not exit |
| `NameLookup`, the jobs that succeed | The same, with 300 ms | `--recover-timeout 1s` also limits a write of the state file, to 500 ms | 30 s, except for the name that never resolves |
| `StageJob`, three tests of moved ranks | Pauses | They opened the gate right after the crash. A call that the lost host had entered then succeeded and ended the stage, so no rank moved | They wait for the takeover |
| Histories with pauses | Pauses, because a traced process has another state letter | The driver continued only processes in state `T`. One whose SIGSTOP was still pending stayed stopped | It continues every process that it has stopped |
| Histories on several machines | Reading | The driver copies the state directory of a running agent, whose temporary file can vanish meanwhile | It omits that file |
| `ClusterTest::crash_machine` | Reading | It waited only for the launcher. Without the state directory and its lock, the successor could find the port in use | It waits for every process |
| `pause_process` of the fault tests | Reading | A SIGCONT before the stop left the rank stopped | The timer repeats |
| `ClusterStop.TheCommandReturnsOnceTheCheckpointIsSaved` | Reading | Early suspicion kills the suspended rank if the test is a second late | An explicit timeout |

## What remains
A call returns within its timeout only if the caller is scheduled within the reserve of 60 ms. The recorder subtracts the time in which its heartbeat thread did not run, so a delay of the calling thread alone
counts as a violation. Under the pauses that failed 8 of 90 runs of the scenarios that stop agents. Under load alone it failed none.

- **A timer signal to the calling thread** would measure that thread. But it would also wake a caller that has missed its wake-up or sleeps past its deadline, which is the bug that the check is for.
- **Subtracting the thread's time in the run queue** would exempt most of each wait where ranks share a core.

Neither was built.
