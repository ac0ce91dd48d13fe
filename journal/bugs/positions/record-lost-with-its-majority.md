# The record of a finished loop was lost with the majority that had stored it

**Found by** the model that [stored those records](loop-records-lost-in-restarts.md), which left it open.

**Symptom.** Host 2 of three finished a subgroup's loop while its link to host 0 was down, so hosts 1 and 2 had the record. Host 2 was lost, and then host 1, before an epoch began.
Host 0 took over all ranks, and exited with 0 without the loop's output.

**Cause.** The record was on a majority of one membership, but nothing carried it to a majority of the next. A handover began only after half of the hosts had left, went only
to new hosts, and nothing waited for it.

**Fix.** One invariant replaces that handover: every majority of the current membership includes a host with the record.
- A host that accepts a proposed membership sends its records to that membership's voters. It reports its acceptance only once a majority of them has stored the records.
- An acknowledgement from a host that has already accepted a proposal counts only in the next membership. Otherwise a loop could return during the choice with the old majority.
- A loop of the whole job is recorded only on the hosts with ranks. If idle voters alone are a majority, the coordinator therefore waits for its own handover too.
- An epoch can fail before its merge, so a host without ranks keeps handing over what it has once handed over or received that way. Its `.outputs` file notes which.

| Option, not built | Why not |
|---|---|
| The coordinator waits until all responding hosts report equal records | A record can arrive after the responses, and one host that cannot receive would block every takeover |
| Wait until all hosts with ranks have the records | An accepted proposal cannot be withdrawn, so the loss of one such host would block the job for good. A majority of its voters is needed anyway |
| Forward each host's log separately | Cubic in the hosts, and the logs end with their epoch |
| Let an idle host hand over its whole file | After a partition it can know of a loop that never returned, which would fail a job that has run the loop again |

**Tests.** `ClusterFinishedLoop.ARecordOutlivesTheMajorityThatHasStoredIt` gets status 0 with the previous launcher. `RecordReplication.*` and `PreparedAcceptance.*` have the
single rules, except for the coordinator's wait and the choice of an idle host's records. The simulator's random scenarios have no records.

**Cost.** Only a job with such a record pays.
- Each change of its membership sends a message between each pair of voters, and the first after a loop waits for one more `fsync`. Hosts with equal lists compare a hash instead of copying them.
  A recovery of eight virtual nodes on four busy cores took 5.4 to 7.6 ms before (median 5.6), and 6.9 to 7.3 ms after (median 7.0), in five alternating runs of 30 recoveries.
- A host's acceptance counts only if it has direct links to a majority, because these messages do not use the overlay.
- The `.outputs` file has version 2. Version 1 is still read.
