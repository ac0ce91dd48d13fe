# A job of several loops succeeded without the output of its earlier loops

**Found by** an independent model tester of fault histories.

**Symptom.** Two loops wrote to local disks, and one host was drained or killed during the second. The job exited with 0, but the remaining hosts
lacked that host's part of the first loop.

**Cause.** Only the running loop audits its output. A moved rank gets the earlier loop's result from the [log](../../decisions/loop-sequences.md), and writes nothing.

**First fix.** [One check at the end of the job](loop-finished-output.md) has since replaced its records, and those of the next two sections. A loop that completes its output in several directories records who holds each: the hosts that used it, identified by their launchers, and a hash
of its part files' names and sizes. After any recovery, each later loop ends by checking that every such directory still has one of its hosts, or that
a restarted rank has found the same files at its own path. Otherwise it throws `kUnavailable` on all ranks, after saving its own steps and
before `on_finish`. A resume then recomputes the missing output.

| Option, not built | Why not |
|---|---|
| Recompute the output in the running job | That needs `fold` of the earlier loop on all ranks, and the survivors have left the scope of those functions |
| Audit the files of all earlier loops again | A program may have archived and deleted them, and a rank that omits a loop has no path for it |
| Fail whenever a rank has moved | It would fail jobs on a shared file system, and hosts that return with their disks |

**Test.** `tests/process/loop/earlier_output_test.cpp`.

**Cost.** A job of several loops on local disks no longer finishes by itself after a host has left in a later loop; it needs a resume. A loop with several
directories lists each once more, and ends with a few more calls.

## A record that outlives the ranks
At first the record lived only in the ranks' memory. If all of them died, a host left, and the program omitted the earlier loop, the job still succeeded.
Each launcher now keeps a copy in an anonymous file, and each host checks it. A loop that runs again replaces its entry. My first draft checked the copy at the end
of every loop, and would have failed a program that was about to repeat the loop with the lost output. So only a loop with output that ends for the first time checks it. The running loop's manifest was the
other candidate, but it does not exist between two loops or without output, and a resume does not write it. The cost is one small collective call at the end of
each loop with output, and up to three more after a recovery. Tests: `OmittedOutput.*`.

**Limit.** The copy is lost with the last launcher that has seen the loop end, and does not record a disk that its host outlives. Nor does a later loop without output check it. A program that omits a loop
then relied on its own record.

## A host that outlives its disk
An independent tester of the fix unmounted one host's disk in the second loop, and killed its ranks. The launcher restarted them and still counted as
a holder, so the job succeeded. Now a host that has to create the running loop's directory again is removed from the records of all loops that ended
before that recovery. The simpler rule, to fail whenever a restarted rank finds no directory of an earlier loop, would fail programs that archive their
output, and miss those that omit the loop. For the same reason a disk that is replaced between two loops is still not noticed. The cost is one more
collective call in each epoch after a recovery, and a needless resume if only the running loop's directory was removed.
Tests: `OnADiskThatItsHostOutlivesFailsTheJob` and `ThatTheProgramHasArchivedSurvivesARestart`.

## Ranks that all restart and omit a loop
This was a lead from reading the code, and its new test reproduced it. A restarted rank continues a directory without `resume` if its launch created it, and
the launch's id included the loop's index in the log. After all ranks had died and omitted day 1, day 2 had index 0, and failed with "already holds a run".

The id now includes a hash of the directory's path, and the number of this process's earlier calls with that path. A second loop with the same directory is still
refused, however it spells the path. Comparing the runs that a process has opened was the first idea, but two loops with equal settings have equal run ids.
The test is `RanksThatAllRestartAndOmitALoopContinueTheNextOnesDirectory`.

A second tester of storage let each day write to one path and rename it, so the count of calls differed again. A restarted process now also accepts the
id of a later call with that path, if the program has an identity, which the manifest must match. Without one, the directory of day 2 looks like that of
day 1 to a process that repeats day 1, so it is still refused. The test is `RanksThatAllRestartAndOmitALoopWithTheSamePath*`;
that of `KnownIssueLoopSequence` has no identity, and is expected to fail.

## A stop, and a directory that blocks
Both were leads of that tester, from reading the code. A loop that stopped did not check the earlier loops, and the resumed job, which may omit them, has
no record of them. A stop now runs the check too, after it has saved its steps. Test: `OnALostLocalDiskFailsAJobThatStopsInTheNextLoop`.

The hash of a directory was read without a timeout. After `io_timeout` the directory now counts as unreadable. A shorter limit would turn a slow
disk into a failed job. Test: `OutputHolders.AnEarlierLoopsDirectoryThatBlocks*`.
