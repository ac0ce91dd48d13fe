# Open: a late node 0 does not learn that the settings differ

**Found by** an independent model tester of the operator's tools.

**Symptom.** With three rendezvous addresses and one unequal `--timeout`, a node 0 that starts 1 s late waits for `--recover-timeout`. Only the others name the option.

**Cause.** The others meet at the second address, and fail there. A failed host deliberately joins no further rendezvous host, because restarted
hosts would otherwise pass one failure on forever.

**No fix was tried.** One could send the reason as text for node 0's message, without making it a termination.

**Test.** `KnownIssueUnequalSettings.LateNodeZeroNamesTheOption`.
