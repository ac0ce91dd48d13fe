# Each subgroup that followed a spare left a sealed voter

**Found by** an independent model tester of the change in `voters-of-a-view-change.md`. It was a regression of that change.

**Symptom.** After a spare had joined, the agents' memory and traffic grew with the number of closed subgroups. After 300 subgroups on
three hosts, an idle host sent 482 to 627 kB in 0.7 s (five runs).

**Cause.** A new subgroup began on the first overlay of the job's epoch, and sealed each overlay up to the newest. A voter that has
promised is never removed, and retransmits its state. An agent also kept every overlay of the current epoch.

**Fix.** Each host's offer names the newest overlay that it knows all voters to have adopted, and the subgroup begins on the newest of
those. It then seals nothing, and the same host sends 1.7 to 2.0 kB. A subgroup that is open during a change still leaves one voter,
which ends with its overlay. Beyond the newest 128, an agent keeps only overlays in use and the first of the epoch.

**Rejected.** Removing the voter at the closure: another host may still need its promise. Beginning on each host's own newest overlay:
the hosts could begin on different ones, and decide twice.

**Cost.** One optional field in an offer.

**Test.** `ClusterCallQuorum.SubgroupsThatFollowASpareCauseNoTrafficAfterTheirClosure`. A first version compared the traffic during
the subgroups' formation, which differed by only 28%.
