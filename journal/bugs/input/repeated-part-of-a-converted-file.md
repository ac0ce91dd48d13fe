# A file that was a part of a converted file applied twice

**Found by** an independent model tester of the operator's tools. After `convert a.csv b.csv ab.bin`, the replay of `ab.bin b.csv` applied `b.csv` twice, with status 0, if its rows had neither
identifiers nor times. `RepeatedFileChecker` had one signature for the whole converted file.

The row table now has the signature of each part. A signature uses the names of the books, because each input numbers them differently. A conversion with `--duplicates keep` [computed none at first](incomplete-file-signatures.md).

The same tester saw `1,001` and `="1001"` open a second book beside `1001`. Both now count as spellings of that number.

Tests: `RowTableTest.AFileDoesNotRepeatAPartOfAConvertedFile` and `AFormattedNumberOpensNoSecondBookBesideAStoredOne`.
