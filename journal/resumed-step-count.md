# A resume with another rank count and an empty disk (open)

An independent model tester of the operator's tools resumed a replay with another `-n` after one host had lost its disk. The job fails
with "the ranks belong to different runs", and loses nothing. Each launcher chooses the default of `--steps` by itself: the stored
count if its directory has one, and otherwise one that depends on `-n`. Passing `--steps` avoids it.

I considered these fixes, and built none:

| Option | Why not |
|---|---|
| A default that does not depend on `-n` | Released runs that resume today with an equal `-n` and an empty disk would fail |
| An all-reduce before the loop | A restarted rank or a spare would make that call while the others are inside the loop |
| A one-step loop before the replay's, whose result later ranks get from the log | It should work. But every job on several hosts would run it, with its own handling of stops and progress, and the launcher's messages and `--verify` would need the result too. That seemed a greater risk than this refusal |

Test, expected to fail: `KnownIssueResumedStepCount.AHostWithAnEmptyDirectoryTakesTheStoredStepCount`.
