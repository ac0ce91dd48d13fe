# A host that returned without its files exited with 0

**Found by** the campaign of nights (seed 700233, 1 of 270 nights).

**Symptom.** A host with ranks was lost after the declaration, and returned with an older disk before the outcome. It exited with 0, and wrote a marker that listed two files
which only its former disk had. Its output directory had no commit record.

**Cause.** Its new launcher had no result, and took that to mean that the job had ended without this host. But the last membership still gave it ranks, so the job counted on its files.

**Fix.** An agent that learns of a complete job tells its launcher if the last membership gives this host ranks that it has not run itself. A launcher without a result then
requires a commit record with the job's digest in its output directory, and the receipt of this job's commit in its export directory. Otherwise it writes no marker, and exits with 1:
"the job is complete, but DIRECTORY lacks the files that this host had at the job's end". A host that returns with its own disk still exits with 0.

**The checker** had been changed to look for this host's files on its former disk whatever its status. It again does so only if the status is not 0. It accepts the new last line only from
a launcher that started on another disk within 6 s of the end.

**Wrong guess.** A host with an empty state directory does not reach this case. It has no vote, and already exits with 1 as [a late host](late-host.md).

**Limit.** Without `--export`, an older disk passes if an earlier job has finished the same run on it.

**Tests.** `HostRestartBeforeTheOutcome.*` block a rank's exit to hold the outcome.

**Cost.** Only such a launcher reads anything more.
