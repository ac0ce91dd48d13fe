# A large job halted for a rebalancing, and then dropped it

**Found** in a night on 1,000 hosts, after ten had been cut off and had returned. The ranks halted twice for about 30 s, and no rank moved. The third attempt succeeded.

**Cause.** The policy decided anew in every poll. The checkpoint before a move takes seconds on so many hosts, and meanwhile some host became suspect, which withdrew the request. The
ranks had already left their epoch, so the job recovered with the old placement, and asked again.

**Fix.** A request for which the ranks have left their epoch stays until it is carried out. The estimate of a move's cost and the warm-up of the measured rate grow with the host count.

**Test.** `Policy.ARebalancingForWhichTheRanksHaveLeftTheirEpochIsNotAbandoned`. The next such night on a cluster had no rebalancing: the returned hosts stayed spares. So only the simulator shows the first half of the fix.

**Cost.** A large job leaves returned hosts idle for longer.
