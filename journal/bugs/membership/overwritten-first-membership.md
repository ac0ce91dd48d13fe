# A host overwrote its votes for a job in which it had none

**Found** by the second reader of the weakened checks, in a sweep of the membership simulator. Seed 101222 violated "hosts that
have kept their state need no operator", in the previous release too. It was the only failure in 11,000 seeds. It was not
reproduced on real processes.

**How it showed.** Three hosts with `--start-timeout` and three rendezvous addresses failed every start with "hosts 0, 2 of an
earlier job, which may still be running", until `--force-new-job`. No disk was lost. No wrong result is possible.

**Cause.** Hosts 1 and 0 each built a first membership without the other, A and B, and both listed the same agent of host 2. That
agent joined A. After a restart, the next agent of host 2 met B. `may_join` refuses a membership with missing hosts unless it
lists the host, because a host without a vote cannot help it. But the listed agent had joined A, and an agent votes in one job
only. So host 2 got no vote in B and overwrote its votes in A. Host 1 still remembered A, and no majority of A could retire again.
`is_obsolete_first_membership` covers the same mistake only once the stored job has a second membership.

**Fix.** The rule now asks whether the listed agent can vote in that job. Host 2 keeps A, where it forms a majority with host 1.

**Wrong guess.** The sweep ran without an exemption of the checker, so the failure first looked like proof that the exemption was
needed. The seed failed with the exemption too.

**Test.** `MissingHosts.ARestartedHostKeepsItsVotesInsteadOfJoiningAnotherFirstMembershipWithoutOne` fails without the fix.
With it, the seed passes, and so do 4,000 new ones.

**Cost.** None known.
