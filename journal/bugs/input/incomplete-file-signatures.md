# The stored signatures of files were incomplete

**Found by** an independent model tester of the reader's fixes. All three are defects of [the signatures](repeated-part-of-a-converted-file.md).

| Symptom | Cause | Fix | Test in `RowTableTest` |
|---|---|---|---|
| A part of a conversion with `--duplicates keep` applied twice, with status 0 | The option also disabled the signatures | It disables only their comparison | `AConversionThatKeepsDuplicatesStoresItsParts` |
| A file with the events of a converted one but other identifiers was refused | A converted file's signature had no identifier | Storing the least one [was undone](export-with-another-identifier-column.md) | None; see `KnownIssueFileSignature` |
| A file that was extended on 500 nights had 8.3 MB instead of 12 KB | Each conversion appended to the name of every part | Only the original name is stored | `ARollingConversionGrowsLinearly` |

Cost: a conversion of several files hashes its events under `--duplicates keep` too.
