# The job's outcome depends on copy sets, not on disks

## The problem
A finished loop's output had one copy, and the job had to notice its loss. The holder mechanism did so by inference, in five layers: a file
in the launcher's memory, a durable copy of it, a replicated log with a handover at each membership, a merge in each epoch, and four kinds of disk
inspection. It still gave status 0 without a part of the output in three ways, each a window between two checks. In 132 jobs under random faults,
two did so. Six further cases failed a job whose output was intact.

Deleted: 2,499 lines of source and 1,686 of tests. The replacement has about 600 lines of source.

## Decisions

### A storage host is one launcher
| Name of a host in a copy set | Result |
|---|---|
| Its node rank | Rejected. A replacement has the same one |
| Its agent's incarnation | Rejected. An agent's restart would count as a lost disk |
| A random number in its state file | Rejected, although it was the first plan. A preemptible machine keeps its boot disk and loses its local disk, and then gives status 0 without output |
| That number and the boot identifier | Rejected. It differs from the next row only for a launcher that restarts without a reboot, as in a new container with an empty volume |
| Its launcher's random identifier | Chosen. It needs no stored state, and all virtual nodes are one host |

The price: two reboots with intact disks fail a job that used to succeed. A resume then only verifies the files.

### The copy sets are in the membership
| Option | Result |
|---|---|
| Store them on a majority, like a declaration | Rejected. A set can arrive after a ballot's first phase, and the next membership's majority then lacks it. The old handover existed for that reason |
| A membership of the kind that changes idle hosts | Rejected after reading `JobOverlays`. Each begins an overlay, and only 128 are kept. It also needs every host, because one that skips the previous membership would miss its epoch |
| An **amendment**: the same membership, with the next generation and the same `version.id` | Chosen. It has the epoch and the overlay's key, so a host may skip its predecessor, and a majority suffices |

An amendment resets the coordinator, and with it the 0.5 s in which drain requests are collected. Loops that finish faster than that would starve a
drain, so an amendment waits for a pending drain's decision. That stalls such a program for 0.5 s, or 3 s if the drain ends in a stop. The list of hosts whose ranks have
succeeded must survive an amendment too, because a subgroup can finish a loop after other hosts have finished and died.

Loops with equal sets share an entry, so a job of many loops adds 8 bytes for each, up to 1,024. A program of 300 loops of ten steps on five
hosts took 31.5 ms a loop, with its files, its commit record and its amendment (network namespaces on four shared cores, one run).

A report replaces the earlier one with the same identifier. That identifier first covered only the run and the members. Two directories with one identity would then
have replaced each other, so it covers rank 0's path too. A loop that runs again under another path no longer excuses a loss, which is the safe error.

### Only a later poll confirms a copy
The plan was to read the loss from the membership's history alone. That is not enough: no membership follows a host's death after the job's last call, and a
response counts as recent for 0.6 s. So the coordinator notes the number of its next poll when it first knows that the work is complete, and only responses to that
poll count. That costs one round trip, which overlaps the exit of the ranks after a declaration. The history only ends the wait early.
`spec/output_audit.pml` finds a counterexample if an earlier response counts, or that of a later launcher.

### A copy names its file system
The first version inspected no disk, so a job whose only disk was replaced under its launcher exited with 0. The program may move or delete its
directory and that directory's parents, so no file can be the evidence.

| Evidence | Result |
|---|---|
| The commit record at its path | Rejected. It fails a program that moves its output |
| A marker beside the directory, or at the mount point | Rejected. The first goes with a temporary parent directory, and the second is seldom writable |
| An open descriptor of the directory | Rejected. It makes `umount` fail, and keeps a lazily unmounted disk readable |
| The process that deleted the files, from fanotify | Rejected. Without privileges it names only the listener itself |
| A list of directories in each launcher | Rejected. That was the holder file, with its rules for loops that run again |
| The file system's id in the copy set | Chosen. A host has no state of its own, and a later commit replaces the id with the set |

The id is the device's number and a hash of `f_fsid` and the root's inode and birth time. A rank only names its mount. The agent computes the id from its
own mount of that device, so a rank in a container needs no check of its own. The id is read before the commit's verification, which therefore proves that the files
are on that disk. The audit's polls carry a number, and a host answers it only after it has found its disks again. Jobs on one machine now use the same registry.

`rm -r` by someone else stays indistinguishable from the program's, as in release 0.3.

### A drain of the last copy stops the job
The plan was that a drain waits for a further copy. The replica server runs in a rank, during its loop, because only ranks know the directory and its mounts. After the
loop nobody can copy, and the program may have moved the directory. So the coordinator treats the last copy like the last shard: the job stops, with
status 143, and no host is told that its disk is free.

A job of many loops with local output therefore fails when it has lost both hosts of a set, however far apart.

### Later stages run inside the loop
The replay verifies and exports after its last step. Had it done so after the loop's return, one lost host would leave one copy.

| Option | Result |
|---|---|
| A replica server in the launcher | Rejected. It cannot recompute, it lacks the ranks' mounts, and it would write into a directory that the program may be deleting |
| The communicator keeps each finished loop's store | Rejected for the first and the last of those reasons. Each recovery would also open every earlier loop's directories |
| The program calls the loop again after its last stage | Rejected. The new store reads all output again, and an export that needs a lost range waits before that call |
| A callback after the loop has logged its result, in which each stage's entry restores the output | Built in commit 2c04a0a4, and removed. It passed the same five tests and allowed nested loops, but took about 150 more lines. A finished stage was not repeated, so an export stayed without the files of a host that was lost later |
| Stages in `on_finish`, with `checks_output_after_finish` | Chosen. Any recovery begins an ordinary attempt of the loop, which restores the output and repeats the callback |

Until the check after the callback, the copy sets are marked as maintained. A drain may then take a whole set, while an exit from within the callback
is still audited. The restoration precedes the callback instead of running beside it.

### The loss fails the job at its end
The next loop used to throw. But the program may run the lost loop again, so only the outcome can decide. A membership that drops the last host of a set prints a warning.

## Tests
The simulator's checker asserts that status 0 implies a copy on a launcher that outlived the work, and a fifth of its seeds amend the membership continuously
under the random faults. 80 real jobs of five hosts and twelve loops ran under up to three faults near their end: a loss, reboot or replacement with an erased disk, a drain, a
killed agent or rank, or a partition. 68 exited with 0, and all records were readable without the erased and the drained disks. 4 stopped. 6 failed with output that was indeed
lost, and 2 with output whose last copy was on a host that had drained or was cut off.

| Promise of the deleted tests | Now |
|---|---|
| A lost host's output fails the job, also after later loops, omitted loops, a declaration or a stop | The same for a copy set |
| A loop that runs again recomputes it; a shared directory survives; the program may move its output; a new job is independent | Unchanged |
| A subgroup's loop returns only once a majority has its record, and that record outlives the majority | Unchanged |
| A replaced disk fails the job | One replaced disk loses nothing. All disks of a set fail the job |
| A reboot with an empty disk fails the job | One loses nothing, and two fail it |
| Intact output survives a restart of all launchers | Only if the loop runs again |
| A host may leave once its ranks have exited with 0 | Only if each of its sets has another host |
| A drain of all hosts with output fails the job | It stops the job |

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Committed output
Before it calls `on_finish`, a loop adds its copy sets to the membership, which takes the stored votes of a majority. A set names each
host's launcher, and the file system that has its directory. A shared directory has no sets. Once all work is complete or declared
complete, the coordinator polls the hosts again. **The job is complete only if each copy set has a host that answers that poll, and that
still has that file system mounted.** The files are not inspected, so the program may move or delete its output.

| A host of a copy set | Its copy |
|---|---|
| Has a restarted agent, or still runs without ranks | Counts |
| Is silent, and still in the membership | Is awaited for `--recover-timeout` if the set has no other host. A stop does not wait, and does not fail |
| Is silent, and its ranks have moved | Counts only if the host answers within about 1 s |
| Has a new launcher, as after a reboot | Does not count, because its disk may be empty |
| Has unmounted, formatted or replaced the file system, or mounted another over it | Does not count. Mounting the same device again, at any path, loses nothing |
| Has a file system that blocks | Is awaited like a silent host |
| Was evicted for a failed disk | Does not count |
| Gets SIGTERM | Drains if each of its sets has another responding host, or belongs to a loop that will check its output after `on_finish`. Otherwise the job stops |

A loop that runs again, with the same ranks, run and directory path, replaces its copy sets. That holds for the latest 1,024 loops. A new job depends
only on the loops that it calls. On one machine, each local file system with output is a copy set. A job under another launcher keeps none.
