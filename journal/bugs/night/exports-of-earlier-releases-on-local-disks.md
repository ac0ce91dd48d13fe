# Exports of earlier releases needed one particular host

Both were known issues of release 0.4.0 or of its fixes, found by model testers of the operator's tools.

## A resumed run of release 0.3
**Symptom.** `replay --export` failed, without a closing file, if no host had all output.

**Cause.** That release has stored no offsets, so one host counted all records in their order.

**Fix.** Without such a host, the files follow the copies as for any other run. A further stage counts each file's records for each step and each run of consecutive partitions, and every rank sums those counts in
the output's order. Counts for each extent would be simpler, but a night has 80 million.

**Test.** `StoredFormats.AResumedRunOnLocalDisksIsExported` compares each row with `records`. **Cost.** Such a run is read twice, as before, and each rank holds 8 bytes for each count.

## A gathered export of release 0.4.0
**Symptom.** A resume replaced it if the host that had planned it was absent or had a new disk.

**Cause.** That release has recorded no plan, and its marker lacks the files' ranges.

**Fix.** A host that has all listed files needs no ranges. It plans exactly those files, which the stage verifies against their checksums, and their totals against the checkpoint. If one has no intact copy,
the export is repeated with a new plan, and warns as before. A job of one host replaces the files as before, because its directory is complete afterwards.

**Tests.** `GatheredExportWithoutPlan.*`.
