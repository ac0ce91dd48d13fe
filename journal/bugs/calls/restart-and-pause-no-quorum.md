# An agent's restart and a short pause gave `kNoQuorum` on a host without a fault

**Found by** an independent model tester of the core. It was a regression of the fix in `restarted-quorum-blocks-call.md`. No release has it.

**Symptom.** One agent of three was restarted while a second host was paused for 0.8 s. In a call 2 s later, the third host's rank got
`kNoQuorum`, and the second's `kRankFailed`.

**Cause.** Any replaced host started the view change timeout, although the other voters were still a quorum and no call waited. So did a
poll that showed a host in `recover()`.

**Fix.** The host records which voters were restarted or removed, and starts the timeout at once only if the others are no quorum of its
overlay. A silent voter may be paused, dead, or restarted without this host's knowledge, and only time tells them apart. So both earlier
triggers now start the timeout after a quarter of `--recover-timeout`, which keeps a call without a timeout from blocking the recovery.
A `split` that has waited for a silent host for a whole timeout still starts it at once.

| Option | Verdict |
|---|---|
| Only the count of the remaining voters | A call without a timeout blocks for good after one restarted and one dead host of three |
| Only the delay | A restarted majority delays every such recovery by 75 s |
| A delay of one call timeout | There is none with `--timeout none`, and a longer pause between two calls still gives two outcomes |

**Cost.** With a long timeout or none, a survivor that cannot rule out a quorum returns `kNoQuorum` after 75 s by default, instead of 2 s.
A pause that outlasts that delay, together with a restart, still gives `kNoQuorum` before such a call's deadline.

**Test.** `RestartedQuorum.WaitsForAPausedHostThatCompletesTheQuorum` fails without the fix. The other `RestartedQuorum` tests show that no
call blocks.
`KnownIssueRestartedQuorum.*` shows the longer pause.
