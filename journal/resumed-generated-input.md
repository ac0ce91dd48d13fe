# A replay resumed with other generated input

The fingerprint of `--generate`, and of its shards, covers only the seed.

## Opening books hid the book count
An independent model tester of storage resumed a run of `--books 8` with `--books 16` and 16 opening books. It got status 0 and the
books of neither input. The identity had only the count after the opening books were merged. The input's own count is now a parameter.

An older manifest lacks it. If the opening books name the last generated book or the next one, another count gives the same total, so
the resume is refused. Comparing stored records with the generator was the alternative. It is no proof for steps whose records are on
other disks, and shards have no seed to generate from.

Test: `ChangedInput.OpeningBooksDoNotHideAnotherCountOfGeneratedBooks`.

## The step division of version 0.2.0
`changed-input.md` left a sample, which passed whenever it saw no record outside a rank's range. An empty extent has none. With one
stored step, `--verify` passed with 4,033 of 8,082 records stored.

The check now reads until it finds an extent that only one division can have written. Without one, it accepts the directory only if
the other division's range contains this one's for every extent, so that no record can be missing. A financing event has no record, so
a directory with very few events can be refused although it fits.

**That did not fix the reported case.** The host with the empty extent refused, but the other host had no intact block. It went on
without the first, and completed the run correctly. A reader of both directories then took the empty extent, and still lacked half of
the records. Refusing every directory without evidence would also refuse the correct resume of that run. So the reader examines the
directories too. If one proves a division, it omits those that may lack records, and refuses one that contradicts it.

Tests: `ChangedInput.AnEarlierRunWhoseRecordsDoNotShowTheirDivisionResumesOnlyIfNoneCanBeMissing` and
`ChangedInput.AReaderDoesNotMixTheTwoDivisionsOfAnEarlierRun`.
