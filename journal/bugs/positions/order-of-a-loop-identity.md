# The order of a loop's identity changed its hash

**Found by** an independent model tester of the client interfaces.

**Symptom.** A Python program built its `identity` from a set, so each process had its own order. After one kill, the restarted rank's day 0 joined the others' day 1, or the rank crashed.

**Cause.** The hash of the settings depended on their order, and the comparison that explains unequal hashes did not. It found no difference, and the loop went on with hashes that it assumed to be equal.

**Fix.** The settings are sorted by name before they are hashed. That hash is not stored, so there is no cost.

**Test.** `LoopSequence.ARestartedRankMayListTheIdentityInAnotherOrder`.
