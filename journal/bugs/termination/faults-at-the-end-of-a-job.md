# Faults and signals at the end of a job

An independent model tester of recorded histories found the first three. The others were documented limits. The tests are in
`tests/process/membership/job_end_test.cpp`.

## SIGTERM to a finished host stopped the job

A drain moves ranks, and no rank can move once one has exited, so every drain became a stop. A host whose ranks have all succeeded has
nothing to move, and now requests no drain. It keeps its vote until the outcome or the end of `--grace-period`. Leaving at once would
be quicker, but would cost a job of two hosts its majority.

## A declaration was lost with its host

`declare_job_complete()` returned once the message was in the agent's socket. It now returns when a poll shows that a majority has the
declaration; every later coordinator hears from one of those hosts. Waiting for the outcome instead would take 3.75 s, or forever,
because the coordinator first waits for ranks to exit. The cost is one election and three polls. Without a majority the call returns
after `--recover-timeout`. [A later fix](declaration-lost-in-a-reboot.md) stores the declaration.

## The status was that of a secondary failure

The ranks that get `kRankFailed` and exit were often reported before the rank that had been killed. A failure is now marked as the root
cause if its rank left an epoch that was still running, and replaces an unmarked one. I first meant to mark the secondary failures
instead. But a restarted rank whose `connect()` is refused, or an expired timeout, would then have counted as a cause.

## A healed partition failed the healthy side

The ranks of a cut-off host exit after `--recover-timeout`. If the partition healed while that host lingered, its failure became the
job's. A host whose wait expires now reports the failure only if it has been in contact with a majority for the last 10 s, or half of
the timeout. Otherwise it goes silent, and is taken over like a lost one. Contact at the moment of expiry is not enough: the
partition may have healed a moment earlier. The cost: where no host can take over, the others wait for their own timeout.

## A stop saved no checkpoint

I expected the fixed 4 s that a stop waited for a recovery to be the cause. It was one of four. A rank that hangs just before the request
still looks like a running epoch, so the stop was announced at once, and from then on the agents refused every `recover()`. A host
also stopped by itself 5 s after its request, and no rank was restarted during a stop.

Now recoveries continue during a stop until the coordinator abandons them, after three quarters of `--grace-period`. The ranks of a
program that polls for the request are restarted. The cost is that a stop with a rank that never returns takes 19 s instead of 4 s.
It then saves nothing, because a checkpoint needs the output of every rank.

## A job that never connects failed with node 0

Its hosts formed a membership only when all had a result, so node 0 alone knew that its own ranks had succeeded. They now form one as
soon as any rank has exited with status 0.

## Two cases that have no fix

- **A rank that is killed after its peers have exited fails the job.** It may have had work left, and status 0 would then be a wrong
  answer. A restart cannot help, because it has no peers to connect to. `declare_job_complete()` supplies the missing fact.
  `ClusterOutcome.ARankThatIsKilledWhileItMayHaveWorkFailsTheJobOnAllHosts` requires this.
- **A host that stays cut off exits with 1.** It receives the same messages, none, whether the last rank elsewhere succeeds or fails. It
  can only wait forever or report that it does not know.

The manual states both as limits. `ClusterOutcome.AHostThatStaysPartitioned...` requires the second one's status and last line.
