# A job with a start timeout never started if node 0 spelled its address differently

**Found by** an independent model tester of the changes in `job-identity.md` and `duplicate-node-ranks.md`, which caused it together. No release has it.

**Symptom.** With three rendezvous addresses, and `0.0.0.0` or a short name as the first one on node 0, all hosts waited until `--recover-timeout`.

**Cause.** Node 0 learns who is at the other addresses from the answers to its Joins. Only node 0 accepted another spelling, so the others refused those Joins.

**Fix.** A host also accepts the spelling of the node 0 that has answered at its own first address. Comparing resolved addresses would miss `0.0.0.0`.

**Test.** `JobIdentity.NodeZeroMaySpellItsAddressDifferentlyWithAStartTimeout` fails without the fix.
