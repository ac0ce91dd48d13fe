# A closing file name of over 218 bytes fails

**Found by** an independent model tester of consecutive nights.

**Symptom.** Names of 219 to 234 bytes worked before, and now fail the replay.

**Cause.** The temporary file's suffix grew from 21 to 37 bytes when it got a hash of the books, and `NAME_MAX` is 255.

**Fix.** [A new protocol](../../decisions/closing-file-protocol.md) uses temporary names of a fixed length.

**Test.** `BooksReplacement.AFileNameMayHaveTheGreatestLength`.
