# An ordinary timeout disabled the check of restarted subgroups

**Found by** an independent model tester of retries.

**Symptom.** A restarted subgroup repeated day 0, and took a timeout longer than the others, whose request waited in the check. The retry summed two
days.

**Cause.** Any failure of a request's check counted as a [possible deadlock](request-deadlocks-in-the-subgroup-check.md).

**Fix.** Each rank counts the starts and ends of subgroup calls between that failure and its recovery. The check is omitted only if the members of a
subgroup of the next `split()` differ in that count.

**Failed attempt.** I first compared which members had waited in the check. In a deadlock all have: the timeout releases the first member, the
subgroup's call completes, and the second reaches the check too.

**Cost.** Two relaxed loads for each call of a subgroup.

**Tests.** `RestartedSubgroup.IsRefusedAfterAFailureHasInterruptedTheCheckOfARequest`.

**Its gap.** An independent model tester of that fix made the counts unequal without different orders: only each subgroup's first rank made the call, or a member was killed again and counted from 0.
Two days were summed. [A later design](order-of-subgroup-loops.md) never omits the check. `RestartedSubgroup.IsRefusedIfOnlyALeader*` shows the first form.
