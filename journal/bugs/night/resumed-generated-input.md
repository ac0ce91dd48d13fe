# A replay resumed with other generated input

The fingerprint of `--generate`, and of its shards, covers only the seed.

## Opening books hid the book count
An independent model tester of storage resumed a run of `--books 8` with `--books 16` and 16 opening books. It got status 0 and the
books of neither input. The identity had only the count after the opening books were merged. The input's own count is now a parameter.

An older manifest lacks it. If the opening books name the last generated book or the next one, another count gives the same total, so
the directory's content must show the count.

**A failed attempt.** The first fix refused every such directory. A second tester showed that this is the ordinary second day of generated
events, whose opening books are the first day's closing books, so the previous release's runs no longer resumed. The reasons against
comparing records were wrong: shards need no seed, because they hold the events, and each host checks its own disk.

The launcher now compares the books of the first 256 events of each part file with those of its input. Over all pairs of the 4,096
possible counts, and 2,000 events of one seed, the largest share of events with equal books was 0.68, for 1 and 2 books. With fewer than
256 events in the directory, and [now also with more](../storage/state-logs-of-another-division.md), it replays the steps before the latest checkpoint on one core, and compares the books and the digest.
It still refuses a directory with fewer events and no checkpoint, where nothing was saved, and one whose events this host lacks.

Tests: `ChangedInput.OpeningBooksDoNotHideAnotherCountOfGeneratedBooks` and `ChangedInput.AnEarlierRunWithOpeningBooks*`.

**Open.** An independent model tester of storage met that refusal for correct runs on hosts with shares of the shards, each with fewer than 256 sample events. The job's comparison of the finished
output could replace it, but would refuse another run's directory only after writing to it. That was not attempted. `KnownIssueChangedInput.HostsWithShares*` shows it.

## The step division of version 0.2.0
`changed-input.md` left a sample, which passed whenever it saw no record outside a rank's range. An empty extent has none. With one
stored step, `--verify` passed with 4,033 of 8,082 records stored.

The check now reads until it finds an extent that only one division can have written. Without one, it accepts the directory only if
the other division's range contains this one's for every extent, so that no record can be missing. A financing event has no record, so
the records alone can leave that open. A resume then counts the records that the range's events have.

**That did not fix the reported case.** The host with the empty extent refused, but the other host had no intact block. It went on
without the first, and completed the run correctly. A reader of both directories then took the empty extent, and still lacked half of
the records. Refusing every directory without evidence would also refuse the correct resume of that run. So the reader examines the
directories too. If one proves a division, it omits those that may lack records, and refuses one that contradicts it.

Tests: `ChangedInput.AnEarlierRunWhoseRecordsDoNotShowTheirDivisionResumesOnlyIfNoneCanBeMissing` and
`ChangedInput.AReaderDoesNotMixTheTwoDivisionsOfAnEarlierRun`.

**That omitted too much.** A second tester found an intact run of 20 events on five disks, of which the reader omitted a needed
directory, and whose resume was refused. The reader now omits nothing if all directories together match the checkpoint's digest,
which costs one more read of such a run. The count of records above came with it. Test: `ChangedInput.EachDirectoryOfAShortEarlierRun*`.

## An earlier release's run without its manifest
The same tester corrupted the manifest of the previous release's run, and deleted it as the message advised. The resume was refused,
because the blocks' id covers neither the operator nor the initial carry. A replay's identity determines both, and the checks above
prove the rest, so the launcher now restores the manifest. Test: `ChangedInput.AnEarlierRunWithoutItsManifestKeepsItsOutput`.
