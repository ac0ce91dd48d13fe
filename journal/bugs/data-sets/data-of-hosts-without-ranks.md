# The job could not reach the data of a running host without ranks

**Found by** model testers and reviewers of release 0.4.0 (J11), and of its fixes. Only ranks serve files, so each case needs a path on which the host gets some.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A trade file's only host had a full disk, and the job failed after `--recover-timeout` | A host with a failed disk was never recalled | It is, for a task's input, and stores nothing | `ConversionFault.TheOnlyHostWithATradeFileParsesItDespiteAFullDisk` |
| The same behind a broken link | The same | It is recalled, and the link's other end leaves | `IdleHosts.AHostBehindABrokenLinkGetsRanksOnlyForTheInputOfATask` |
| J11: a read in `run_stage` waited for an idle host that nobody asked for | The waiting rank made no call | The read ends the attempt and continues on a thread, and the rounds wait for it | `DataSetWait.AReadInRunStageGetsTheOnlyCopyFromAHostThatHasReturnedWithoutRanks` |
| Only a host without ranks had the shards' commit record | A set without a record counted as absent | `waits_for_partitions` also waits for the record | `DataSetWait.OpeningASetGetsItsCommitRecordFromAHostWithoutRanks` |
| A returned host's drain exited with 1, and took the only copy along | A draining host never got ranks | It gets some once, if the others lack a partition | `DrainOfReturnedHost.ItsOnlyCopyIsHandedOver` |
| A second drain stopped the conversion, although a returned host had the files | A pending drain asked for no idle host, and a new leader did not report the files of finished stages | It asks, and the leader evaluates the localities of the stages that it skips | `DrainBesideReturnedHost.ItsFilesReleaseTheOtherHostThatHasThem` |
| After a pause of half a second in a stage, the next plain call was refused | Nothing moved the ranks back | A returned host gets them in the stage | `PausedHost.ItGetsItsRanksBackInTheStageSoThatLaterCallsArePossible` |

**Cost.** With `waits_for_partitions`, opening a set that does not exist now waits for an absent host, and throws if none comes.

## What remains
- A stage that ends before the paused host is back still leaves the next plain call refused (`KnownIssueReturnedHost.APauseInAStageLeavesLaterCallsPossible`). Waiting at each
  stage's end would delay every program of stages for a host that may be lost for good. The call itself cannot wait, because a move needs a recovery, and the new
  process would have to reach that call.
- A spare with an only copy gets no rank while all other hosts have one each. The job then has fewer ranks than hosts with data, and two needed hosts would replace
  each other for ever. That was not attempted.
- Without `waits_for_partitions`, a set that only hosts without ranks have counts as absent, and the program writes it again. That is the option's meaning.

## Two smaller ones
| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job could remove another's temporary set while that set's leader was being replaced | Only the leader held the claim's lock | The claim also names the job's agent. That protects it on the same machine and in the same PID namespace | `UnlockedClaim.*` |
| A loop stopped waiting for all restorations when the first one ended | They shared one `RestorationProgress` | Each has its own | `CopyClient.ARestorationAdvancesAlthoughAnotherHasEnded` |
