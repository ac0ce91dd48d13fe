# A rank that always crashed quarantined one host after another

**Found by** an independent model tester of the core.

**Symptom.** One rank crashed in the same step on every host. With `--max-restarts 3` on 24 hosts, the job failed only after 165 restarts and 54 quarantines.

**Cause.** The third crash quarantined the host, and the rank's restarts counted from 0 on the next one.

**Fix.** While a host is without ranks for a crash loop, a moved rank's crash does not count against its new host. That host's own ranks and its agent still count.

**Rejected.** Exempting each host that has inherited such a rank, as the rule for slow hosts does, would exempt nearly all, since the ranks are spread.

**Failed attempt.** The exemption first covered spares too. An independent model tester of that fix replaced a faulty host with a faulty spare, and the job failed although three hosts were healthy. A host with none of
its own ranks is now judged by the moved ones.

**Cost.** A rank that crashes everywhere still quarantines each spare once.

**Test.** `RestartLimit.ARankThatAlwaysCrashesQuarantinesOnlyOneHost` and `Policy.CountsTheCrashesOfASpareThatHasReplacedACrashingHost`.

## The count follows the rank

That fix left `--max-restarts` a limit for each rank and agent process: with `--max-restarts 4`, the test's rank was restarted 7 times. A new agent on the same host also counted from 0.

**Fix.** Each host reports the counts that exceed the membership's, and the coordinator puts the greater ones into the next membership. A restarted rank needs that membership before its `connect()` returns, so the
count survives the loss of the host. The test's rank is now restarted 4 times. A move, a lost host and a killed agent still use no restart of a rank.

**Rejected.** Forgiving the crashes on a quarantined host would keep the limit inexact in just this case, since a faulty host and a faulty rank look the same.

**Cost.** The crashes on a faulty host use up restarts of its ranks, usually three. So `--max-restarts 3` leaves such a rank none, and the replay's default of 100 covers 33 such hosts in a row. The state file has
format version 4, and a membership grows by up to 8 bytes for each rank that has been restarted. Restarting a random half of 1,024 ranks on 16 hosts and 4 cores took 1.03 to 1.45 s in 12
trials, against 1.05 to 1.44 s before.

**Limit.** A new agent learns the counts when the job admits it. If a rank crashes before that, its count becomes the greater of the two, not their sum.

**Tests.** `HostTakeover.RankKeepsItsRestartCount*`. `HostTakeover.LostHostsUseNoRestartOfTheirRanks` guards what must not count.
