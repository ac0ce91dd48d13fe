# A majority admits a replacement without an epoch

## The problem
A replacement has no state, so it votes only once a membership lists it. Only an epoch or a move of ranks listed it. An epoch needs every host, and without
`--takeover-after` no rank moves. So with one of five hosts down, three replacements 5 s apart left one voter, and the job never continued, although a majority
had been running throughout.

## Decision
| Option | Result |
|---|---|
| Let a learner vote | Unsafe. The Spin model has the counterexample (`LEARNER_VOTES`) |
| List learners in the membership that changes idle hosts | Rejected. The epoch continues under that kind, and a subgroup would keep the replaced host |
| Propose a move of no ranks | Chosen. Hosts already treat that kind as the end of the epoch, and its rules apply unchanged: a voter with ranks must have reported that end |

The proposal waits 0.2 s, because the epoch usually follows within that time if all hosts run, and an admission before it would cost two more writes of the state. It keeps the
silent hosts' durations, so it does not restart `--takeover-after`. It also lists hosts that have returned without ranks, which had the same fault.

A replacement still stays silent until one of its ranks has connected, because that rank's settings may exclude it, and its first message fails the epoch. A program
that computes for a long time before `connect()` is admitted that much later.

## Result
The case above now continues as soon as the fifth host returns. In the simulator, eight replacements 3 s apart do so under 10% loss. A replay on eight hosts, of which one was replaced with
an empty disk every second for 90 s, kept its majority and gave the right records. It made no net progress until the replacements ended.

Two tests asserted that a replacement is no member before the next epoch. They now assert that it votes, and that the epoch has the next generation.
