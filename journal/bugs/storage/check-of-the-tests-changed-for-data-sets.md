# The tests that the move to data sets changed or removed

The checker, a model, had written none of these changes. It read the modified and deleted tests from 9bfa6d8 to 98e2d800, apart from those of
generated loops, element hashes, false promises, chained loops and the Python programs. It compared `docs/shards.md` and `docs/replay.md` of
release 0.3 with them, and ran jobs of three hosts where no test held a promise.

## Promises that had narrowed
| Promise of release 0.3 | Found | State |
|---|---|---|
| A drain that would remove the only copy stops the job | If the other hosts cannot store the copy, as in read-only directories, the host reported a drain and left. The job failed after `--recover-timeout` | Fixed; see below |
| A host serves its shards whether or not it has ranks | A spare with the only copies gets no rank if each host has one. The test had been changed to two ranks for each host | A known issue with the original workload, and an upgrade step |
| The losses that three copies survive | The table had left the manual, and no test tied the data set to the tested placement | Restored; `CopyPlan.ThreeCopiesFollowTheDefaultPlacement` |

The changelog has upgrade steps for `convert --nodes` without a job, and for hosts with a trade file beside hosts with shards.

## The drain of an only copy
`HostNetwork::restore_copies` ignored a failed restoration, and ranks could not turn a drain into a stop. The coordinator makes that decision for output
from the copy sets in the membership, which has no record of data sets. So the ranks now raise `LoopSignal::kNeedsDrainingHosts` while only draining hosts have
some partition, and clear it once a second inspection finds the new copies. If the epoch ends with the signal raised, each agent requests the ordinary stop.
By design this also covers a transfer that the drain's 10 s or a failure interrupts; no test does. With three hosts and read-only directories, the exit
statuses were 1, 1 and 143, and are now 143 on all hosts, with a checkpoint.

A drain that the ranks never answer, as when their epoch has already failed, still makes no copy and no check.

## Where the deleted tests' promises are now
| Deleted | Now |
|---|---|
| `ClusterShardTest`, `ClusterShardFaultTest`, `RemoteShardServerFault`, the server with another key | `RemoteRead`, `DataSetFault.APausedHostCostsOnlyTime`, `DataSetFault.TheDeathOfALeaderRepeatsOnlyItsRunningTasks` |
| Invalid requests, `shard_transfer_fuzzer` | `data_set_fuzzer` |
| The restorer, `SubstituteHosts` | `CopyPlan`, `DataSetFault.LostCopiesAreReplacedBeforeTheNextLoss`, `RemoteShards.SurvivorsReplaceTheCopiesOfALostHost` |
| `ShardTest`: round trips, damage, foreign and overwritten files | `EventSetTest`, `CellProperty`, `LegacyShardTest` |
| `ShardTest`: `lost+found`, no partial directory | Restored: `Destination.TheRootOfANewFileSystemCountsAsEmptyAlsoAfterAFailedConversion` |
| Drains that stop the job, in `RemoteShards` and `Policy` | The drain tests of `RemoteShards`, which read every cell from the remaining hosts, and `ADrainStopsTheJobIfNoOtherHostCanStoreTheOnlyCopies` |
| A truncated manifest during a job | Restored: `RemoteShards.ARankRestartsOnAHostWhoseCommitRecordIsTruncated` |
| `--verify` with damaged copies, with shares, and after its host has left | `DamagedCopiesGiveAVerifiedResultWithoutARecovery`, `HostsWithOneCopyOfEachShardVerifyTogether`, `ReplayOutcome` |
| `--verify` without a shard | Restored: `RemoteShards.VerificationFailsAtTheRecoverTimeoutWithoutAShard` |
| Host loss with shards of release 0.3, whose tests now write new ones | Added: `LegacyShares.TheJobFinishesWithoutHostOne`. Single jobs with a killed host, a removed directory and a drain gave the right digest |
| `AnnotationCodec` and its fuzzing | `EventRun`, `record_codec_fuzzer` |
| `InputProbe` | `DataSetFault.AHostWhoseReadsNeverReturnLosesItsRanks` |
| `HostService`, `ShardBuffer`, the page cache probe | None: their mechanisms are gone |

`FragmentStore.ACellFileStaysOpenFromItsFirstWriteUntilItIsSynchronised` restores the test of that name. A taken TCP port no longer gives a warning: the server listens on any other
port, as `docs/guides/cluster.md` says, and `RemoteShards.ATakenTcpPortIsOnlyAWarning` checks that the job succeeds.

## Changed limits and workloads
| Change | Verdict |
|---|---|
| The full file system gets 20,000 steps instead of 2,000; `output_test` damages the middle of a part instead of byte 100,000 | Justified: records are smaller, so the fault would no longer occur |
| `AChangedByteNeverChangesAnEvent` allows an unnoticed change of padding, and covers 1,024 bytes of each file | Weaker, but it compares all events, annotations and metadata after each change |
| The formatting property declares `single_owner`; undated nights pass `--row-order file` or `--date` | Justified: the inputs are now refused otherwise, and those refusals have tests |
| `RemovedOrTruncatedPartsAreWrittenAgain` resumes after late damage | Stricter: it had injected no fault after the commit |
| The reconciliation fuzzer gets 400 inputs instead of 3,000 outside the fuzz preset | Less coverage, for the time of CI: each input now starts jobs. Its commit names no failure that this avoids |
| The membership checker follows disks instead of launchers, and default takeovers | Stricter |

No seed changed, and no checker gained an exemption.
