# Manifests of a concurrent job, and of release 0.4.0

## A job removed a concurrent job's manifest
**Found by** a model's audit of all removals, and reproduced in the disk model.

**Cause.** Two jobs without an identity supersede one run. The slower one read the faster one's new manifest, failed to copy it because the earlier run's copy had that name, and removed it.

**Fix.** The job chooses an unused name for the earlier manifest, then reads the manifest, and renames it exclusively if it is still that of the earlier run. Any job that replaces it in between has
chosen the same name, so the late rename fails. **Test.** `DirectoryIdentity.AJobThatSupersedesARunKeepsTheManifestOfAConcurrentJob`, which runs the second job before each file operation of the first.

**Wrong guesses.** Comparing the run id before a copy and a removal was not enough, and a second comparison only shortened the gap. "No system call removes a file only if it is unchanged" is true, but the target
of a rename can stand for that condition. A fixed target fails for ever once release 0.4.0 has left a copy under that name, hence the search for an unused one.

**Open.** A file system without `RENAME_NOREPLACE`, such as NFS, needs a `link` and an `unlink`. A job that stalls between those two while another one supersedes the run still removes the new manifest.

## An added entry that repeats a name was not compared
**Found by** a model tester. A run of 0.4.0 with the identity `file = first` and the added entry `file = 2` resumed with `file = 3`, and returned the stored carry.

**Cause.** The comparison looked for `file #2`, but 0.4.0 has stored only `file`, with the last value. **Fix.** Without the numbered name, that value is compared with the last entry.

**Test.** `RunIdentity.AnAddedEntryOfRelease04ThatRepeatsANameIsCompared`.
