# A one-way partition at the entry of a subgroup's loop failed the job

**Found by** an independent model tester of the core, with the manual's pattern for subgroups on three hosts.

**Symptom.** One host received nothing for 3 s, from the all-reduce that precedes the loop. All ranks exited with "cannot assemble all ranks: rank 5 of the job has closed the
communicator". No process had died, and no result was wrong.

**Cause.** The majority committed the all-reduce and entered the loop. The cut-off ranks got `kNoQuorum` for it, closed the subgroup and recovered the job. The others timed out in
the loop and recovered the subgroup, which gave `kUnavailable`. That was transient only [after the last step](partition-at-the-end-of-a-loop.md).

**Fix.** If the ranks have not agreed on the loop's key, the failure is the transient `kRankFailed` once. A later closure at the entry of a loop is permanent, until the outermost
`run_with_recovery` ends, or a subgroup's loop with a new configuration or other members completes. A program that repeats the same attempt causes neither.
The tester's case failed in 3 of 3 runs before, and in 0 of 3 after.

These options were examined by reading the code; none was built.

| Option | Why it was not taken |
|---|---|
| Always transient at the entry | A member that omits the loop makes the job retry forever, as the first fix for the loop's end did. |
| Permit another retry after any loop has passed its entry | The same, if the member omits the second loop of an attempt. |
| Tell the agent whether a call of the closing rank had failed | It is exact, but changes the request that closes a communicator. An agent that has disposed of the subgroup no longer knows it. |

**Cost.** A program whose member omits the loop fails one attempt later.

**Tests.** `ClosedSubgroup.*`. A rank that closes the subgroup after the timeout stands in for the partition.

## What remains

A second such partition before either kind of progress still fails the job.

If a member omits the loop and closes the subgroup before the others time out, they get the transient `kRankFailed` in each attempt, and `run_with_recovery` retries until
`on_failure` returns false. I found that while testing this fix; it is older. A limit was not added, because valid programs cause the same failure: a member closes a healthy
subgroup whenever its call on another communicator fails. `KnownIssueClosedSubgroup.AMemberThatAlwaysClosesItAtOnceFailsTheJob` shows it.
