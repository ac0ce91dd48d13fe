# A repair used the state logs of the other step division

**Found by** an independent model tester of upgrades.

**Symptom.** A `--generate` run whose manifest does not store its [step division](../night/resumed-generated-input.md) lost all its part files, and was resumed from the shards of the
same events. All hosts exited with 0, `--verify` included, and 156,672 of 404,747 records were wrong.

**Cause.** Only records prove a division, so the directory was accepted. Its state logs have the same run id, and the repair started each rank from the other division's state.

**Fix.** If the records do not prove the division, the launcher removes the state logs. Refusing such a directory would also have refused the correct resume.

My first version removed them in a check that `rankscan records` calls too, so a reader deleted files of a running job. A new tester found that (`ChangedInput.AReaderKeepsTheStateLogs*`).

**Cost.** A repair of such a directory repeats the steps on all ranks.

**Test.** `ChangedInput.StateLogsOfTheOtherDivisionAreNotUsedForARepair`.

## A directory that an earlier release had already mixed
The same tester let 0.2.0 recompute one part file with the other division. This version stopped at the first file that proved a division, and resumed with status 0. It now
examines every part file. Test: `ChangedInput.AnEarlierRunWithPartFilesOfBothDivisionsIsRefused`.

## Two counts of generated books
The previous release could recompute all part files with another `--books` than that of the checkpoint. This version accepted the directory if 256 sampled records matched, and exited
with 0 and the other count's digest. It now also compares the latest checkpoint with a sequential replay. Test: `ChangedInput.AnEarlierRunThatMixesTwoCountsOfGeneratedBooksIsRefused`.

**Cost.** Each resume of an earlier release's directory of generated events, whose `--opening` names those books, replays the saved steps on one core of each host. Not timed.

That left out hosts with a share of the shards, and the amounts of the records. [Both are now compared](../night/mixed-counts-of-generated-books.md).
