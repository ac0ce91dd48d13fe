# A resume with another rank count and an empty disk

An independent model tester of the operator's tools resumed a replay with another `-n` after one host had lost its disk. The job failed
with "the ranks belong to different runs", and lost nothing. Each launcher chose the default of `--steps` by itself: the stored
count if its directory had one, and otherwise one that depends on `-n`.

**Fix.** In the first epoch the ranks agree on the stored count with one all-reduce, which is the only cost. A rank that starts later reads it from the
directory that the job has created meanwhile. Test: `ResumedStepCount.AHostWithAnEmptyDirectoryTakesTheStoredStepCount`.

| Option | Why not |
|---|---|
| A default that does not depend on `-n` | Released runs that resume today with an equal `-n` and an empty disk would fail |
| An all-reduce in every epoch | A restarted rank or a spare would make that call while the others are inside the loop. I first took that for a reason against any such call |
| A one-step loop before the replay's, whose result later ranks get from the log | It should work. But every job on several hosts would run it, with its own handling of stops and progress. That seemed a greater risk than a refusal |

**What remains.** A host that joins later with an empty directory has neither source, and still fails the job. Only the last option would help it. Passing `--steps`
avoids that. Test, expected to fail: `KnownIssueResumedStepCount.AReplacementWithAnEmptyDirectoryTakesTheStoredStepCount`.
