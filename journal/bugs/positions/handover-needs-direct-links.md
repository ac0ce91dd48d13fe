# Open: the handover of loop records needs direct links to a majority

**Found by** an independent model tester of the network, on separate launchers. It is a regression of
[the handover](record-lost-with-its-majority.md), which fixed a silent loss of output.

**Symptom.** After a loop with local output, only the links of host 0 worked for 23 s, with `--recover-timeout 15s`. All five hosts exited with 1.
The job finished without the loop, with an outage of 8 s, and on f9e72a1. With host 0 lost and the links among hosts 1 to 3 broken, the takeover
failed in 4 of 4 runs; f9e72a1 finished all 4.

**Cause.** A host reports its acceptance of a membership only once a majority has stored its records. Votes use the overlay, but records use only direct links.

**No fix was tried**, for lack of time. Records and their acknowledgements would have to be relayed.

**Test.** `KnownIssueRecordHandover.ReachesAMajorityThroughAnotherHost` has the replicators alone. A relay outside them would need another test.
