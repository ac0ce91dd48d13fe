# Closed and replaced sets were known only by their handles

Model testers ran programs with marks, subgroups and several days' sets under faults. Each host's registry knew the durable sets, but only a drain read it. All other code used the process's handles, which a restart or a
closed subgroup drops, and which can be older than the directory.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second loss, 6 s after the first, destroyed a closed set with two copies | Only open sets were restored | Each epoch's first stage or loop loads the registry, and serves and restores the closed sets too | `ClosedSet.ALostHostsCopies*` |
| Status 143 with the only copy of a set that a subgroup had written again | The job's entry for the first set hid the second as a duplicate | The registry's removal overrides any entry | `ClosedSet.ADrainHandsOverTheSetWithWhich*` |
| Status 143 after the directory was unmounted | An empty directory had no fault | A draining host without cells counts as having those that the others lack | `ClosedSet.AHostWhoseDirectoryIsUnmounted*` |
| Status 143 with the only intact copy in a subgroup of two hosts | No third host fetched, so nothing read the other copy | The last host verifies its cells, and repairs them from the draining one | `ClosedSet.ADrainRepairsTheOnlyOtherCopy` |
| A drain stored an only copy under the path of a replaced machine | A replacement has its predecessor's host id, and may have its state directory | A host without the commit record uses that path only if all hosts have the same | `ClosedSet.AReplacementGetsNoCopy*` |
| A drain stopped the job, or took 15 s and gave 1, after a subgroup had repeated a call | The repeated call had another set id on new hosts, and did not update the copy count on the others | The leaders give a key and origin one id, and the registry takes the new count | `ClosedSet.ASubgroupsRepeatedCall*` |
| A host that had missed two replacements failed the job. After a replacement's removal, `open_data_set` returned the replaced set | Only the latest record named its predecessor | The process's history records each replaced origin | `MissedReplacement.The*` |
| A subgroup opened the previous day's set, with status 0 | All its hosts had missed the replacement, which left no trace on them | That call is refused without an identity | `MissedReplacement.ASubgroup*` |

## Options for the last one
| Option | Verdict |
|---|---|
| Match the two sets by their paths in the job's registry | Paths may differ between hosts, and the job need not run a stage in between |
| Refuse once any rank has moved | Each takeover would fail a subgroup whose other hosts have seen all calls |
| Refuse if all the set's hosts have new processes | Each restart of a subgroup with one host would fail |
| Both conditions | Chosen. The registry records the first, so that it survives the launcher |

## Wrong guesses
I first deleted the other hosts' paths altogether, since the registry has this host's. The tester's replacement then still used the old path, because it had the old state directory. Using only a directory
with the commit record would have ended a rolling replacement at its last host, so equal paths remain as the one piece of evidence.

A further model tester found these regressions and gaps:
- The refusal also hit a set that the job had written into a shared directory, after one drain (`MissedReplacement.ASubgroupOpens*`). It now needs a set that this subgroup has written, on a host that has had it before.
  A subgroup that replaces another writer's set while all its hosts are absent can still open the earlier one.
- Forty closed sets each took a quarter of the free space at once, and filled the disk. They now share that limit (`CopyRestoration.*`).
- 800 closed sets exceeded `ulimit -n 1024`, because each had a thread and a store. One worker now restores them in turn. Only the tester's script shows that.
- The job opened a set that a subgroup had removed, because each communicator had its own history. The process now has one list of removals (`MissedReplacement.TheJobIgnoresASetWhose*`).
- A restoration that runs while a subgroup removes its set leaves cell files. I wrote a removal after the restoration, and took it out again: a program that returns to a mark writes the same origin,
  and that removal could take its files. A leak is the smaller fault.
- With a path for each host, a replacement gets no copy of a closed set, so a rolling replacement ends in a stop. That is the price of the fix for the predecessor's path.

## Cost and limits
- Each epoch of a job with data sets has three more gathers among the leaders, and a restarted leader reads the commit records.
- The verification and the further copies of a drain share 8 s. Damage that they do not reach in that time is that of a lost host's other copy. Ranks that make only plain calls verify nothing.
- An unmounted directory with the only copy of a whole set looks like a set that the program has deleted.
- A handle that is dropped during a restoration ends it until the next epoch.
