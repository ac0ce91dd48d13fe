# A connection without calls hid a restart

**Found by** an independent model tester of restarts.

**Symptom.** Each day connected once to read the size, and again for its calls. A restarted rank contributed day 0 to day 1.

**Cause.** The agent [failed one epoch](../processes/kill-in-a-later-connect.md) and then forgot the restart, although no call had returned that failure.

**Fix.** It remembers the restart until that rank has received a transient failure, or an epoch begins without a reconnecting rank.

**Tests.** `KillInLaterConnect.FailsTheFirstCallAfterAConnectionWithoutCalls`.
