# An only copy that the device corrupted after its read-back

## Symptom
An independent model tester compared the tests before and after the read-back moved into the steps.
`OutputThatTheDeviceCorruptsDuringTheJobIsRecomputed` had been replaced by a test in which another program changes the file,
which alters its change time. With the original fault, the job succeeded, and a reader then failed with "part-00001 is truncated
or corrupt in step 1". Version 0.3.0 recomputed that block.

## Cause
The catalog never reads a verified block again. A second copy masks what a device corrupts afterwards. But a job on one machine,
on a shared file system or with `copy_count` 1 has none, so it had lost the check and gained nothing.

## Options
| Option | Verdict |
|---|---|
| Document it | It narrows a promise under the default settings of one machine |
| Read everything after the last step, as 0.3.0 did | With two copies, one corrupt device already loses nothing, and the read would not overlap the steps |
| Read an only copy after the last step alone | Steps would count as saved without a read-back |
| Read an only copy during the steps, and again after the last one | Kept |

## Fix
The first commit of an epoch clears the catalog of each node whose files are the only copy. The invariant is that one faulty
device cannot make a successful job's output unreadable, whenever it fails before the last step. A replay then reads 2 × 16 bytes
for a record, where 0.3.0 read 64. The time that this adds was not measured.

`SavedOutput.AnOnlyCopyThatTheDeviceCorruptsAfterItsReadBackIsRecomputed` fails without the fix.

## What remains
One of two copies can be corrupt at status 0, if its device or another program changes it after its read-back. The writer misses
another program's change if that happens during one of its own appends (from reading the code). `records --check-directory` finds both.
