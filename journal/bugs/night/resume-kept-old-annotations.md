# A resume exported the keys and kept columns of an earlier delivery

**Symptom.** A night was interrupted, or had finished. A file was then delivered again with other keys or kept values, and equal quantities and
prices. `--resume` converted the new file, exited with 0, and exported the old values for the saved steps and the new ones for the others. A new run in an
empty output directory also adopted an old export's files, if one host still had them.

**Cause.** The run's identity had only the fingerprint, which omits annotations so that formatting cannot change it. Records began to store annotations
later. The export's id derives from the run's.

**Fix.** The identity also has a hash of all source rows, keys, times and kept values. It is a sum over rows, so it does not depend on tasks, steps or partitions,
and a CSV file, its binary file and its shards resume each other.

| Option | Why not |
|---|---|
| The fingerprint of the data set | It depends on the tasks and the partition count, which a resume may change |
| The hash of the files' bytes, which the conversion has already | A binary file lacks it, and compressing a file again changes it |
| Annotations in the fingerprint | Closing files and stored runs depend on its value |

File names are not in the hash, so a moved file resumes. Tests: `Night.AResumeRefusesFilesThatDifferOnlyInAKey` and `AnnotationHash.*`.
