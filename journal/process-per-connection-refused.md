# Open: a rank with one process for each connection counts as restarted

**Found by** an independent model tester of retries.

**Symptom.** Rank 0 used one process a day, and the others connected twice. Without any fault, day 1's first call gave `kRankFailed`.

**Cause.** [Every new process counts as restarted](retry-between-two-connections.md) until its first epoch.

**No fix.** The connections and command lines equal those of a script's retry after a kill between the days. Undoing the rule would let that retry
contribute day 0 to day 1, which is worse. The changelog has the upgrade step.

**Tests.** None shows the needless failure.
