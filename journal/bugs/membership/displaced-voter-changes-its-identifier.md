# Open: a replaced host loses its vote if its agent restarts before a store

**Found by** an independent model tester's sweep of the membership simulator, in seed 3811297. It was not tried on real processes.

**Symptom.** Three of four voters are connected, but the job finds no majority while the fourth is cut off. No property of safety is violated.

**Cause.** A duplicate takes the node rank of a running host, whose stores fail. That host draws a spare's identifier, and the next membership lists it as a voter under that
identifier. Its agent restarts with the earlier state and draws another identifier, so it is a learner, and the listed voter never answers.

**No fix was tried.** The identifier could be derived from a stored incarnation. That needs a proof that the successor may vote under it, and changes the random numbers of all
scenarios that depend on a seed.

**Test.** `KnownIssueTakeover.AReplacedHostThatRestartsKeepsItsVote`. It builds that sequence, because the seed no longer shows it. With working stores, the job continues.
