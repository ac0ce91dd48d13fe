# Manifests of a concurrent job, and of release 0.4.0

## A job removed a concurrent job's manifest
**Found by** a model's audit of all removals, and reproduced in the disk model.

**Cause.** Two jobs without an identity supersede one run. The slower one read the faster one's new manifest, failed to copy it because the earlier run's copy had that name, and removed it.

**Fix.** It compares the run id, and reads the manifest again after the copy's two synchronisations. **Test.** `DirectoryIdentity.AJobThatSupersedesARunKeepsTheManifestOfAConcurrentJob`.

**Wrong guess.** One comparison was not enough: the test lost the manifest during the copy. An exclusive rename would close the gap, but the disk model requires that
a process renames only files that it has created, and on NFS that rename is two calls anyway. The gap between the last read and the removal is open (`KnownIssueDirectoryIdentity`).

## An added entry that repeats a name was not compared
**Found by** a model tester. A run of 0.4.0 with the identity `file = first` and the added entry `file = 2` resumed with `file = 3`, and returned the stored carry.

**Cause.** The comparison looked for `file #2`, but 0.4.0 has stored only `file`, with the last value. **Fix.** Without the numbered name, that value is compared with the last entry.

**Test.** `RunIdentity.AnAddedEntryOfRelease04ThatRepeatsANameIsCompared`.
