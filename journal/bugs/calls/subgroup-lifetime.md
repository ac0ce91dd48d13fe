# A subgroup failed the job, the job failed a subgroup, and a closed subgroup vanished too early

**Found by** independent model testers of recorded histories and of the MPI library.

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| A host is late or suspended while the others close a subgroup | `kEvicted`, or with `--agreement none` and no timeout an `MPI_Reduce` that never returned | The agents disposed of its messages after the linger time | They keep it until all its hosts have finished. The linger time begins only when one of those has left the job, or answers that it no longer has the subgroup |
| A host outside a pending `create_subgroup` is cut off for 4 s | A later call of the job failed | Any silent overlay neighbor failed the job's epoch during a split | A waiting host pings its neighbors in the subgroup, and only their silence counts |
| A host is paused while a subgroup recovers | The same | That recovery counted as a split | Only the first formation counts. A takeover cannot help a recovery, because a new process joins only the job |
| Ranks outside a subgroup close the job's communicator | A split of the subgroup failed | Every transient failure of the job ended every formation | A closure ends it only if the decision names a member |

**Wrong first plans.** Filtering the overlay's suspicions by the subgroup's hosts misses a dead member that is no overlay neighbor of a
waiting one. The subgroup's own polls cannot tell a dead host from one whose ranks are late. Waiting for the release without a limit
leaks the subgroup on a host that misses it, because the others have disposed of it; hence the answer.

The tester's script for the suspended host no longer reaches that case, because a scan now needs every host to enter it. The MPI script does,
with `RANKSCAN_AGREEMENT=none`, and passes.

**Cost.** A subgroup that one member keeps open keeps its memory, and its polls, on all its hosts. If the job's epoch has already ended by
a closure, and a member then exits without joining a split, the others wait for `--recover-timeout`.

**Tests.** `SubgroupLifetime.*` and `EndedSubgroup.ASubgroupSplitsAfterTheOtherRanksHaveClosedTheJob`.
