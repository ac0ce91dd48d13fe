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
