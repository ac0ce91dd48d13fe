# A late node 0 did not learn that the settings differ

**Found by** an independent model tester of the operator's tools.

**Symptom.** With three rendezvous addresses and one unequal `--timeout`, a node 0 that starts 1 s late waits for `--recover-timeout`. Only the others name the option.

**Cause.** The others meet at the second address, and fail there. A failed host deliberately joins no further rendezvous host, because restarted
hosts would otherwise pass one failure on forever.

**Fix.** A failed host answers node 0 with its reason as text, which node 0 adds to its own error. It is no termination, so node 0 still waits for restarted hosts.
If the others have already exited, nobody can tell it.

**Test.** `UnequalSettings.LateNodeZeroNamesTheOption`.
