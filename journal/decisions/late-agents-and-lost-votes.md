# Two needless failures that no protocol can avoid

## A late agent splits the statuses (J23)
With `--timeout 400ms`, an agent that runs 100 ms late gives its ranks `kNoQuorum`, while the other hosts get the agreed outcome.

A rank must return by its timeout. If no message about the outcome has reached it by then, it has the same view in two executions: in one the
other hosts have completed the call, and in the other they have failed it. Any definite status is wrong in one of them, so `kNoQuorum`, which says
that the outcome is unknown, is the only correct answer. Only the margin can be chosen.

| Option | Verdict |
|---|---|
| Wait longer for a late agent | The call returns after its timeout, which breaks the same promise |
| A greater share of the timeout for the view change | The deadline comes earlier, so shorter pauses fail calls. It is a quarter, and up to half on a slow network |
| Let the rank ask other hosts | It does so already, which helps if they have decided without its host |

The default of 2 s leaves an agent 500 ms. The test of pauses near the deadline had been narrowed to avoid this; it again covers the whole interval from
before the deadline to the timeout, and passed 20 repetitions in each layout on loaded cores.

## A lost disk just after a lost vote (J10)
Of three hosts, a partition costs host 1 its vote, and host 0 returns with an empty disk before host 1 is admitted again. The job then needs
`--force-new-job`. [The campaign's entry](../bugs/storage/campaign-of-nights.md) has the proof: the quorums {0} and {1, 2} do not intersect, so
only one can be allowed, and the other choice gives up surviving two successive losses. It is a majority that has lost its state, and gives no wrong result.
