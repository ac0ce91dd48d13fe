# The wait for a call group exceeded the timeout

**Found by** an independent model tester who checked recorded histories.

**Symptom.** A wait for one of 100 grouped all-reduces returned after 2.26 s with a timeout of 2 s. The excess grew with the group.

**Cause.** The wait went through the group's fused calls in turn, and each got a deadline of its own.

**Fix.** It waits for the last fused call first, which succeeds only if all do. The others are then complete.

**Cost.** A group that needs longer than the timeout now fails, as the same calls do outside a group.

**Test.** `Groups.AllFusedCallsShareOneTimeout` fails without the fix. It expects the timeout on a slow link, and so measures no duration.
