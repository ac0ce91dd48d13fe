# Faults that users of other libraries have reported

## Problem

Users of MPI, NCCL, Gloo and torchrun have reported the same kinds of fault for years. Each kind should be a test here.
A review mapped them to tests, and added the ones marked new.

| Kind | Tests |
|---|---|
| Operand order, odd rank counts, counts that no segment divides | `AlgorithmResults`, `PipelinedResults`, `Requests.TypedStartForms*` |
| In-place calls, partial overlap | `LayoutResults.InPlace*`, `Errors.AnInvalidArgument*`, `Faults.Kills*` |
| Identity, initial value, count 0 | `LayoutResults` |
| Mismatched calls | `Errors.*Mismatch*` |
| 2^31 + 1 elements | `LongVectors` (was disabled; 7 s, skipped below 16 GiB), `Errors.AnInvalidArgument*` |
| Alignment, reproducible rounding | `Arithmetic` |
| Kills at each send | `EveryBoundary` in the simulator, `Faults.Kills*` |
| Pauses, unequal timeouts | `Faults.APause*`, `Faults.ARankThatResumes*`, `RealNodes.RefuseUnequalTimeouts`, `Timeouts` (new) |
| A message from an earlier attempt | `Faults.ARerunAfterTwoRestarts*`, `EpochLinkTest.RejectsAReplay*` |
| Host names, a container bridge | `HostNames` (new) |
| A 64 MB `/dev/shm`, a failed allocation | `Memory`, `MemoryLimit` (new) |
| Signals to the launcher, two jobs | `LauncherSignal` (start-up is new), `Launcher.TwoJobsRunAtOnce` |
| A descriptor limit of 64 | `Launcher.RaisesTheSoftDescriptorLimit*` |
| One core, a long wait | `Launcher.EightRanksShareOneCore`, `Waiting` (new; 2 s in a call, a pipeline and `recover()`) |
| Traffic at 1,000 hosts | `Formation.DatagramCountIsLinear*`, `ViewChangeAtScale` |

`HostNames`, the `/dev/shm` test and the full file system test use user namespaces, and are skipped without them.

## What the review found

- When the agent could not map its shared memory, the exception ended it. Under another launcher its standard error is
  `/dev/null`, so the ranks saw only that it had exited. It now tells them the size and the limit.
- A rendezvous name that did not resolve, or resolved to loopback on another host, gave an error without the option.
- Two new replays that started together in one directory both passed the inspection, and then opened the same files. In
  30 tries the header check always stopped one, but it is a race. A new run now creates its files exclusively. A lock
  was rejected: a stopped process on a replaced host would hold it.

## Found by using the command as a script would

No test had passed an unset shell variable, a zero-padded number or a full standard output. Each gave exit status 0:

| Input | What happened |
|---|---|
| `--output ""`, `--trades ""`, `--fee-bps ""` | Nothing was saved; no events were replayed; the default fee applied |
| `-n 010`, `--generate 0100` | CLI11 read 8 and 64. A `--node-rank` cut from a host name has that form |
| `--timeout 0` | The default of 2 s, where a user may mean no limit |
| `replay --json`, `bench`, `plan` or `run` into a full disk | The result was lost |
| `--trace` naming the trade file | The trades were overwritten |

Empty values are refused once, for all options, so that a new option cannot repeat the fault.

Two hosts on loopback also replayed while their four ports received 40,250 random, truncated, foreign and replayed
rendezvous datagrams. The digest was right, there was no recovery, and no process grew by more than 16 KiB.

Two limits that this review left, a hidden mismatch and a commit without a quorum, are the subject of `second-faults.md`.
