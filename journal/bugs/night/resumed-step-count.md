# A resume with another rank count and an empty disk

An independent model tester of the operator's tools resumed a replay with another `-n` after one host had lost its disk. The job failed
with "the ranks belong to different runs", and lost nothing. Each launcher chose the default of `--steps` by itself: the stored
count if its directory had one, and otherwise one that depends on `-n`.

**First fix.** In the first epoch the ranks agreed on the stored count with one all-reduce, and a rank that started later read it from the
directory that the job had created meanwhile. A host that joined later with an empty directory had neither source, and still failed the job.

**Fix.** That all-reduce is now the first call of every epoch. A rank that is inside the loop makes it in a callback, which the loop calls after each recovery.
A host without `--resume` takes the count too.

| Option | Why not |
|---|---|
| A default that does not depend on `-n` | Released runs that resume today with an equal `-n` and an empty disk would fail |
| An all-reduce in every epoch, outside the loop | A restarted rank or a spare would make that call while the others are inside the loop. I first took that for a reason against any such call |
| A one-step loop before the replay's, whose result later ranks get from the log | It should work. But every job on several hosts would run it, with its own handling of stops and progress |

**Cost.** One all-reduce of 8 bytes in each recovery of a replay with `--nodes`. If the job is stopped, a host that joined without `--resume` still names its own default as the total in its last message.

**Tests.** `ResumedStepCount.*` and `*/ReplacementStepCount.*`.

## With a position limit
Another independent model tester showed that a host did not take the stored count under `--position-limit`. The books then depend on the count, and a spare that recomputes them for
`--closing` did not know it. The job's outcome now carries the count, so the exception is gone. Test: `AnEmptyDirectoryAndASpareTakeTheStoredStepCountOfARunWithAPositionLimit`.

Two later cases have their own files: [a lost manifest](step-count-without-a-manifest.md) and [unequal defaults](unequal-default-step-counts.md).
