# A job forgot its finished loops when its launchers restarted

**Found by** the model that [sent a loop's record to a majority](loop-record-on-a-majority.md), which left it open.

**Symptom.** The launchers restarted in turn before the next recovery, and one host lost a finished loop's directory. The job exited with 0. It also did so if only an idle voter had
the record, and its messages were dropped until the next epoch.

**Cause.** The records were only in memory, and no epoch waited for their forwarding.

**Fix.**
- The agent appends the bytes of its holder file to a file beside the state file. It acknowledges a record, and lets a loop return, only after the `fsync`.
- A new launcher of the same job restores the file. It also restores the directories that it held, and the next merge looks for their files. Without them, a restart of all
  launchers would fail a job with intact output at a path for each host.
- No epoch begins while a responding voter without ranks has records that no host with ranks has acknowledged.
- The handover to new hosts begins once half of an epoch's hosts have left, because the last one may crash instead of draining. Restarted hosts take part.

| Option, not built | Why not |
|---|---|
| Put the records into the state file | Each vote would rewrite them, and the launcher's copy of that state has a fixed size |
| Keep only a bit or a count of loops in the membership | It cannot tell intact or recomputed output from lost output |

**Wrong guesses.** My first version forwarded all restored records. A returning host would then have erased the mark of its own lost directory, so it forwards only those of the current
epoch. My first test restarted all launchers at once. That begins a new job, which depends only on the loops that it calls.

**Tests.** `ClusterFinishedLoop.*`, `HolderStoreTest.*`, `RecordReplication.*` and `Policy.NoEpochBeginsWhileAnIdleVoterHasUndeliveredRecords`.

**Cost.** Two launchers on one busy machine ran 100 loops of 10 steps. A loop took 18.5 to 27.2 ms before (median 20.6), and 26.4 to 45.0 ms after (median 32.2), in five alternating
runs. A loop with local output now needs each host's agent at its end. A program that has moved or deleted its output now also fails if all launchers restart in turn, as it did for one.

**Limits.** A host whose state directory fails, or blocks for 5 s, warns and acknowledges from memory, as it does with its votes. This fix missed [the loss of a majority, one host after the other](record-lost-with-its-majority.md).
