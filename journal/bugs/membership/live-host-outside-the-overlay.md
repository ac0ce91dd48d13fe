# A live host without a link to an overlay neighbor can miss the decision (open)

**Found by** an independent model tester of the core, with 16 real launchers and cut links. The previous release has it more often.

**Symptom.** A host kept only one link, to a host that is not its overlay neighbor. It got `kEvicted` in 5 of 25 runs, while the others got `kTimeout`. With all hosts in one chain,
3 to 16 of them got `kNoQuorum` in 6 of 9 runs. Jobs of 5 and 7 hosts passed in all shapes. No result is wrong.

**Cause.** A host without a quorum finds other links only by two random queries in each timer interval of 16 ms. Its neighbors suspect it already, so the majority does not wait for it.
The simulator shows this for 16 hosts:

| The last host's only link | The majority decides after | That host |
|---|---|---|
| To one of its 7 neighbors | 11 to 14 ms | Takes part in the decision |
| To one of 7 other hosts | 38 ms, without its report | Learns the decision after 77 to 264 ms |
| To the remaining host | The same | Never draws it, and gives up after 468 ms |

Of 100 chains in random order, 25 gave `kNoQuorum` on some host. This simulator has no calls. By the code, a host that the decision omits gets `kEvicted` if it cannot finish a call that
the others have completed.

**No fix was attempted.** More queries would find the link sooner, but each uses an idle path, whose set-up costs both hosts milliseconds. They would not prevent `kEvicted`, unless
the majority also waited longer for every suspected host, which would delay each decision after a real loss.

**Test.** `KnownIssueViewChange.AHostWithOneLinkTakesPartInTheDecision`.
