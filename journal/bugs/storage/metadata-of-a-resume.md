# Readers of one run got different metadata

A model tester corrected a loop's `decimals` and resumed it, with one new disk. The old manifests kept the old metadata, the new one got the
corrected, and a reader used the first directory's: 123.45 or 1.2345, by the order of the arguments. A replay's export likewise kept the old names
of renamed trade files.

| Option | Verdict |
|---|---|
| Refuse other metadata | The replay allows renamed files, and a program may put a time there. A correction would cost a recomputation |
| Give a new directory the stored metadata | The correction is dropped, and up to 14 MB must be broadcast |
| Replace the metadata in every directory, and count the replacements | Kept |

A reader takes the greatest count, so a directory that missed the resume does not matter. Two jobs that share no directory have no order; the
greater text then wins, which at least does not depend on the arguments. The same update raises the version of a manifest of release 0.3.

Test: `DirectoryIdentity.ReadersOfAnyDirectoriesGetTheMetadataOfTheLatestJob`.
