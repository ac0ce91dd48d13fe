# Replayed datagrams began a subgroup's old epoch again

## How it showed
An independent model tester who reviewed the code closed a subgroup on rank 0, and let rank 1 retry `recover()` 6 s after
`kUnavailable`. A process without the key sent the recorded datagrams of the subgroup's start again. The recovery succeeded, an
all-reduce counted rank 0's old input, and rank 1 sealed new plaintext with a key and a nonce that it had used before. Without the
replay, that second `recover()` waited for the whole `--recover-timeout`.

## Cause
The agent disposes of a subgroup that has ended. An attach request for an unknown identifier created it again, with the agent's
incarnation and with the base version that follows from the job's placement. Those two values are the whole defence against a
replay, and both were the same as the first time. So the recorded update applied, with its epoch identifier and key salt.

## Fix
- A recovery no longer sends the list of members, so it cannot create anything. The agent refuses it at once.
- A program that reuses a tag, against the manual, reached the same state through `create_subgroup`. The agent now remembers the
  identifier of each disposed subgroup that had an epoch, and refuses it until the job has a later placement. From then on the
  base version exceeds that of every recorded message.

The job's own communicator is never created twice by one agent, and another agent has another incarnation.

## Options
| Option | Verdict |
|---|---|
| Keep a subgroup until all local members have closed it | Rejected. A killed rank never closes it, and a reused tag would still repeat the epoch |
| Only remember the identifiers | Not enough. They must be forgotten at some time, and a later `recover()` would then wait for the timeout again |
| A new incarnation for each subgroup | Rejected. Its hosts derive each other's incarnations from the job's membership, without a message |

## Tests and cost
`SubgroupReplay.ADisposedSubgroupNeverBeginsItsEpochAgain` replays the messages to two `AgentCore`s; without the fix, host 1
began the same epoch twice. `EndedSubgroup.EveryRecoveryFailsWithoutWaitingForTheRecoverTimeout` waited 30 s for each retry.

An agent keeps one map entry for each closed subgroup until the job's next recovery.
