# The open bugs, and the tests that are expected to fail

Model testers and reviewers found these in release 0.4.0. Each test fails for the stated reason, and passes only while it does. All names begin with `KnownIssue`.

## One host's fault

| Bug | Cause | Test |
|---|---|---|
| N6 | Tasks of the conversion and the export write without a deadline, and a stage waits for every busy host | `HostFault.ABlockedWriteInTheConversionIsReported`, `HostFault.ABlockedWriteInTheExportIsReported` |
| I19 | Nothing watches a Parquet process | `ParquetHelper.ABlockedOneIsReported` |
| L11 | The thread that reads a loop's input also checks that read's deadline | `DataSetWait.ABlockedReadOfALoopsInputIsReported` |
| L20 | A temporary set's directory is created outside the watchdog | `DataSetWait.ABlockedCreationOfATemporarySetsDirectoryIsReported` |
| J11 | A rank that waits for a cell cannot ask for an idle host | `DataSetWait.AReadInRunStageGetsTheOnlyCopyFromAHostThatHasReturnedWithoutRanks` |
| N2 | Only a task's exceptions count as disk errors | `HostFault.AFullDiskAtTheStartOfTheExportCostsOnlyItsHost` |
| N3 | The same, for the closing file | `HostFault.AFullDiskForTheClosingFileCostsOnlyItsHost` |
| N7, L10 | An error before a set's first task evicts nobody | `HostFault.AFullDiskAtTheStartOfADataSetCostsOnlyTheFirstHost` |
| N11, I20 | A Parquet process's death counts as an error of the input | `ParquetHelper.TheTaskOfAKilledOneIsRepeated` |
| I21 | So does its read error | `ParquetHelper.ItsReadErrorCostsOnlyItsHost` |
| A disk fails under temporary cells | The reader's error ends the job, although the cells can be recomputed | `Conversion.TheOtherHostsRecomputeTheTemporaryCellsOfAFailedDisk` |
| A trade file's only host has a full disk | Parsed rows are stored where they are read | `HostFault.AFullDiskOnTheOnlyHostWithATradeFileCostsOnlyTime` |

`ReplayOutcome.AClosingFileThatOneHostCannotWriteFailsAllHosts` and `ABlockedClosingFileFailsAllHostsAtTheIoTimeout` assert today's behaviour, so a fix of N3 must replace them.

## Derived data and resumes

| Bug | Cause | Test |
|---|---|---|
| N10, O6 | Events without an intact copy are not converted again. A damaged copy beside an intact one is now replaced | `Resume.DamagedEventsAreConvertedAgain` |
| All hosts with a part of the events are lost | The same, within a job | `ReplayJob.EventsThatAreLostWithAllTheirHostsAreConvertedAgain` |
| N12 | Stored rows are preferred by a name without the file's hash | `Resume.TheParsedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored` |
| N15, O13, L16 | The first job's host count is compared like an identity | `Resume.ADirectoryOfAnAttemptWithAnotherHostCountIsUsedOrIgnored` |
| O19 | A conversion reads shards only from the task's own directory | `Resume.ShardsOnLocalDisksAreCombinedWithAFurtherFile` |
| An output directory is removed during a loop | Copies refill it, but it gets no manifest | `Resume.AJobContinuesItsOwnDirectoryThatHasLostItsManifest` |
| All hosts of a finished loop's output reboot | A rebooted host no longer counts as a holder | `ReturnedHost.OutputSurvivesARebootOfAllItsHosts` |
| The only copy of a part is removed in the export | The stage's error ends the job before the loop checks its output again | `RemovalInTheExport.TheOnlyCopyOfAPartIsRecomputed` |
| A returned host drains with an only copy | Nothing gives a draining host ranks, or stops the job for it | `DrainOfReturnedHost.ItsOnlyCopyIsHandedOver` |
| An export directory is removed in its stage | Only the publication and the audit expect that | `RemovalInTheExport.TheExportDirectoryIsCreatedAgain` |
| Two jobs with `--nodes` in one directory | Only a job with one launcher knows which events are newer than its start | `ConcurrentReplay.AJobWithSeveralLaunchersKeepsTheEventsOfTheOtherJob` |
| A shared closing file, and two releases' conversions | Their books have other bytes | `Resume.HostsWithTheConversionsOfTwoReleasesShareAClosingFile` |

## The end of a job, and moved ranks

| Bug | Cause | Test |
|---|---|---|
| R5, J21 | No running host can tell a late one the outcome | `ReplayJob.AHostThatStartsAfterTheEndLearnsThatTheJobHasSucceeded`, `ClusterOutcome.AHostThatStaysPartitionedSucceedsWithTheCompleteJob` |
| A late stop, J30 | A timer of 0.25 s decides between a stop and a failure | `LateStop.GivesTheStatusOfAStop` |
| An error beside "is not restarted" | The agent reports the exits that follow an agreed error | `ReplayJob.AnInvalidRowGivesOnlyItsOwnMessage` |
| A pause in a stage | Moved ranks may make no call outside a stage | `ReturnedHost.APauseInAStageLeavesLaterCallsPossible` |

## Limits

| Bug | What the test counts | Test |
|---|---|---|
| S11: evictions in the pack on 500 machines | In the simulator, a late agent counts as paused although its host delivers as much as its peers | `SlowHost.ALateAgentEvictsNoHostThatComputesAndDeliversAsMuchAsItsPeers` |
| Many amendments of one trade | The peak memory against the input's size | `ResourceUse.TheAmendmentsOfOneTradeAreNotHeldInMemory` |

## Without a test

| Bug | Why |
|---|---|
| J12: the coordinator is saturated, and no night has finished on 1,000 hosts | The cost is a rate, and was seen only on real machines |
| `rankscan status` blames the waiting ranks while the job waits for a spare | A warning names the spare. No test was written |
| A late host can get more ranks than its memory allows, or inherit more than its `ulimit` does | No test was written |
| J30: a program under a script outlives its agent's socket | It was never observed |
| Hundreds of first nonblocking MPI calls exceed `ulimit -n` | A thread completes calls and frees their descriptors meanwhile. A test with 128 calls under a limit of 128 did not fail once in about 55 runs |
| The three faults that were seen once | Nobody has reproduced them |

## Limits that are no bugs

| Item | Argument |
|---|---|
| J14: rounds on two hosts, with one port, and after the last deferred call | [promise-limits.md](../../decisions/promise-limits.md) has the lower bounds. `RoundBound.*` has the two cases that a better plan could fix |
| J24: a hung rank stalls a loop for 30 s | A live rank that is late looks the same, and the manual promises that it fails no call in that time. `--timeout` changes it |
| J27: a bootstrap's key can be replaced | Without a shared secret, no host can tell rank 0 from whoever controls the channel. `RANKSCAN_KEY_FILE` is that secret. The security page's threat model also states the lack of forward secrecy, the plain metrics and the unprotected state file |

## How the tests stay deterministic

`inject_path_fault` intercepts one system call, so a fault needs no root, and hits at an operation instead of a time. If any host may get a task, all run the
program, and the first match on any of them wins. A hang shows as a warning that is still missing after at least four times its due time.

Two first attempts were wrong. A refusal's peak memory did not grow measurably up to 1.5 million names, so that test counts stored bytes. The tester's command for O21 succeeded
under ASan, so the test uses one rank, which must keep 64 files open.
