# A job succeeded after all hosts of a finished loop had left

**Found by** the model that wrote the [check of finished loops](../storage/loop-finished-output.md), which left it open.

**Symptom.** A subgroup on one host ran a loop, and that host was then lost. The job exited with 0 without the output. A loop on the job's communicator had the
same gap: two hosts drained to spares, one after the other, before the first spare's ranks had connected.

**Cause.** The record of a loop spread only through the ranks, in a recovery of the job.

**Fix.** Rank 0 of a subgroup's loop asks its agent to send the record to every listed host, which appends it to its holder file. The loop continues once a
majority of the voters has acknowledged it. The existing merge does the rest.

- An acknowledgement counts only if its sender still lists the loop's host with ranks. The host that sent it thus reports its record before any epoch without that host.
- An idle voter completes a majority but takes no part in the merge, so it forwards what it receives to the hosts with ranks.
- The agent answers after an eighth of the timeout at the latest, and the ranks then make a call. A single long wait would time out on the other members.
- When the last host of an epoch drains or loses its ranks, the hosts of that epoch send their whole files to the others.

| Option, not built | Why not |
|---|---|
| Put the record into a membership | Each loop would cost a round of Paxos and writes of the state file |
| Wait for all hosts with ranks | A subgroup's loop would block while any other host is lost, and the takeover waits for that loop's ranks |
| Continue without a majority after a timeout | That is the case of the bug: the host is cut off, and the others take its ranks |

**Wrong guesses.** The expected-to-fail test could not have passed with any fix, because virtual nodes share a file system, and the remaining hosts find the files. It now removes them.
My first test of the drain signalled the only host, which stops the job instead.

**Tests.** `LastLoop.OnASubgroupOfOneHost*`, `ClusterFinishedLoop.*` and `RecordReplication.*`.

**Cost.**
- One message to each host for each loop on a subgroup. Four virtual nodes that each ran 200 loops of 10 steps took 18.9 to 24.2 ms a loop before (median 19.8), and 18.8 to 26.2 ms
  after (median 21.6), in five alternating runs on a busy machine.
- Such a loop waits for a majority of the job, and fails with `kUnavailable` after `--recover-timeout`. Its output is saved by then.
- The needless failures of a lost directory no longer need an earlier recovery. One is a shared directory that the program has moved. The other is a loop without an
  `identity` that has lost all its directories, and runs again at another path. It looks like the next loop with equal settings, so taking it for the
  same one would bring the bug back. `KnownIssueLastLoop.*` shows both.

**Former limits.** The records were in the launchers' memory, and no epoch waited for their forwarding. [They are now stored](loop-records-lost-in-restarts.md).

## A restarted launcher did not get the record again
The model that wrote those tests found a wider case. The other launcher restarted while the loop's host still ran, and that host was lost seconds later. The job exited with 0, because
the acknowledgement of the previous launcher still counted. A host now discards it when it first sees another incarnation, in a membership or a message, and sends its logs again.
That costs one copy of the epoch's logs for each restart. A host that exchanges no message with the restarted one does not notice it.
`ClusterFinishedLoop.ARestartedLauncherGetsTheRecordOfASubgroupsLoopAgain` fails without the fix.
