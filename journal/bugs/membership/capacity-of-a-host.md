# A takeover exceeded a host's limits

**Found by** model testers (S9, O21), and in the known issues for `ulimit -u`, `-v` and `-f`.

**How it showed.** Three hosts of 700 ranks had a hard limit of 1,024 descriptors. After one was killed, the job failed with "Too many open files",
and named no amount. With the limit that the launcher named, a replay with many partitions failed likewise.

**Cause.** Only the start checked a limit, only for descriptors, and only for the agent. The placement knew no capacity.

**Fix.**
- The launcher turns its limits into one rank count (`compute_rank_capacity`). The replay lowers it to what the memory allows, once the books are known.
  Each response of the host states it.
- `build_placement`, through which every move passes, gives the excess to the hosts that have room. If none has, no rank moves, and the job waits for a spare or
  for the lost host. A spare that is too small is skipped, unless the survivors may take the rest.
- A launcher whose limits allow no takeover says so at its start, with the amount.
- The caches of open part files and cell files take a share of the limit, and the launcher of `replay` and `convert` requires 96 descriptors, 6 for each core and
  8 for each other host, up to 64. In five jobs at that limit, sampling saw at most 36% of it in use.

**Tests.** `HostCapacity.*`, `RankCapacity.*`, `RankAssignment.NoMoveGivesAHostMoreRanksThanItsLimit`, `ResourceUse.TheDescriptorLimitThatTheLauncherNamesSuffices`.

**What stays.** The tester's script expects two survivors to finish 2,100 ranks under 1,024 descriptors each. An agent has a connection for each rank, so no
placement can do that. It would need several agents on a host. The job now waits, and finishes once a spare joins.
The script kills its host after a fixed delay, so it can pass without a takeover: one passing run had finished its steps, and reported 0 recoveries.

The count of threads is an estimate for the library's own: 3 for each rank. The limit does not apply to root, so CI tests it only as a function. One run as another user had 107 threads
for 40 ranks, and finished a takeover under a limit of 170. A spare
that has had no ranks knows only the books of its opening file. A control group's `pids.max` is not read.

**A replacement with less memory.** A model tester restarted a lost host on a smaller machine, and its memory check failed the running night on all hosts. Only a launcher that has had
ranks in the first epoch now refuses the books; a later one warns (`HostCapacity.AReplacementWithLessMemoryDoesNotFailTheJob`). It keeps those first ranks, because it cannot know the book count before.

**Cost.** Four bytes in the responses of a host that has a limit. A replay with files is refused below about 100 descriptors.

**Wrong guesses.**
- That a constant capacity would do. The memory of a rank depends on the book count, which only the conversion shows.
- That `ulimit -v` must hold one epoch's shared memory. A rank maps the next before it releases the last, so a run with the first estimate failed. Below twice
  the initial mapping, every recovery still fails with an error that names the size.
