# A reader returned another partition's block

## Symptom
A model tester copied a block of `part-00001` to the same offset of `part-00000`, as a misdirected write does (L13). `OutputReader` returned
1,024 wrong records. A resume recomputed the gap, and the reader still preferred the wrong block.

## Cause
A header's checksum covers its offset, but not its file. The reader assigned a file to the partition of its first block, and compared only
the run of later ones.

## Fix
The first idea, to compare later blocks with the first, fails if the first is the misdirected one: the catalog would count the rest of the
file, the reader would not, and no resume could repair that. So `PartReader`, which both use, takes a block whose partition is not that of the
file's name for corruption, and does not believe its length. A name has no partition count, so the cursor also compares that with its first block.

`SavedOutput.AnotherPartitionsBlockIsNeverReturnedAndAResumeReplacesIt` covers both offsets.
