# A rank that always crashed quarantined one host after another

**Found by** an independent model tester of the core.

**Symptom.** One rank crashed in the same step on every host. With `--max-restarts 3` on 24 hosts, the job failed only after 165 restarts and 54 quarantines.

**Cause.** The third crash quarantined the host, and the rank's restarts counted from 0 on the next one.

**Fix.** While a host is without ranks for a crash loop, a moved rank's crash does not count against its new host. That host's own ranks and its agent still count.

**Rejected.** Exempting each host that has inherited such a rank, as the rule for slow hosts does, would exempt nearly all, since the ranks are spread. Carrying the restart count to the new host would make the
limit exact, but the crashes of a faulty host would then use up the restarts of its ranks. So the manual now says that a move resets the count.

**Failed attempt.** The exemption first covered spares too. An independent model tester of that fix replaced a faulty host with a faulty spare, and the job failed although three hosts were healthy. A host with none of
its own ranks is now judged by the moved ones.

**Cost.** A rank that crashes everywhere still quarantines each spare once.

**Test.** `RestartLimit.ARankThatAlwaysCrashesQuarantinesOnlyOneHost` and `Policy.CountsTheCrashesOfASpareThatHasReplacedACrashingHost`.

## Carrying the count was built, and undone

A rank's count still begins at 0 on each host and under each agent: with `--max-restarts 4`, the test's rank is restarted 7 times. Commit `d21bf0a` put the counts into the membership, which made that 4.
It assumed that a faulty host uses about three restarts of a rank. An independent model tester of that fix showed otherwise:

| Case | With the carried count | Without |
|---|---|---|
| One faulty host, `replay --max-restarts 4`. Its ranks return to it after each quarantine | Fails after 34 s, 2 of 2 | Continues |
| Default options, three healthy hosts, one faulty host and nine faulty spares. A rank that crashes at its start does so 4 to 17 times before a quarantine takes effect | Fails after 95 s, 2 of 2 | Continues after 252 crashes |
| A rank crashes everywhere, with `--max-restarts 40` and two spares | 53 to 65 starts, 5 of 5 | More |

So the limit was still inexact, and nights failed that healthy hosts could finish. That is worse than extra restarts. An exact count would need a delay between restarts, and a placement that considers the counts.

**Test.** `KnownIssueRestartCount.MovesToASpareWithItsRank`.
