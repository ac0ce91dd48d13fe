# Stages among the hosts' leaders

## The problem
All ranks met in a round for each report of a stage. On 64 machines a round carried 16 KiB through 4,096 ranks, and waited for the slowest host.
A thread got its next task only in a round, a data set took at least 14 calls, and every rank decoded every outcome. The night took 27 to 45 s longer with
64 ranks a host than with 2, and a stage without work 0.8 to 2.2 s ([the timeline](../where-the-time-goes.md)).

## Who communicates
Options without figures were rejected by reasoning.

| Option | Verdict |
|---|---|
| A subgroup of the leaders | It keeps the lockstep of rounds, so each report still waits for the slowest host. Two communicators would also fail and time out separately |
| Calls that the other ranks skip | Blame, timeouts and the commit rule all assume that each rank enters each call |
| TCP alone, while the other ranks sleep without a timeout | It needs a second failure detector, and `is_stop_requested` and `on_progress` would no longer reach all ranks |
| **TCP for the work, and one call of 128 bytes every 100 ms for failures and requests** | The failure protocol is unchanged, and no task waits for that call. A leader enters it at once when it has finished |

| Over TCP | Verdict |
|---|---|
| Every leader runs the dispatcher on one ordered stream of reports | Each finished task would be a message to 64 hosts, and a stalled relay would stop the tasks of eight |
| A star for everything | Host 0 would send all summaries 63 times: 1.3 s of its CPU time for 3 MB at 7 ns a byte |
| **A star for assignments, and a tree of degree 8 for outcomes** | An assignment takes one round trip. Outcomes are batched for 50 ms, except for the last ones |

The coordinator has no state that a later attempt needs. An outcome stays in its host's pool until that host has received it back from the tree.

## Results once for each host
Making results lazy would have left each rank to build every list of tasks, and to follow the chain's branches. `run_on_leaders` instead runs the program's
whole chain on the leaders. Its function is a coroutine of the attempt's thread, so a recovery neither unwinds it nor races with it.

The ranks no longer all have the log, so a job of one host would have lost it with its leader. A **deputy** gets each change through shared memory, and succeeds
the leader. A chain removes the input of a finished stage, so a successor with an older record could be unable to continue. The function therefore resumes only once all
leaders have the record, or on one host the deputy.

## Sending cells
Eight threads took messages from one queue. Each task has a message for every host, so one slow receiver soon occupied all eight. Each receiver now has its own queue
and one message in flight, and small fragments wait up to 250 ms for others.

## The tail
A queue is at most a quarter of the host's share of the remaining tasks, unless its tasks take less than two round trips. With `repeats_slow_tasks`, an idle host
also runs a task that it is expected to finish 0.1 s earlier, by the two hosts' rates so far. That is an option because two runs of one task then overlap without any fault.

## Measurements
`benchmarks/stage_costs`, on 4 cores of a machine with a load average of 45 to 60.

| Medians of 5 | All ranks | In `run_on_leaders` |
|---|---|---|
| 3,000 empty tasks, 64 ranks on one host | 20 ms | 9 ms |
| The same, 512 ranks on 8 virtual nodes | 99 ms | 13 ms |
| A temporary set of 128 tasks, on those 8 | 60 ms | 16 ms |

| CPU time of host 0 | One queue | A queue for each receiver | Also direct writes (commit b15dd5ff) |
|---|---|---|---|
| A sparse set: 3,000 tasks, 128 cells of 16 bytes each, 16 hosts | 287 ms | 54 ms | |
| Writing a cell of 450 bytes with two copies, 4 hosts, two runs | 1,657 and 1,769 ns | 1,645 and 1,689 ns | 1,470 and 1,497 ns |
| Reading it | 487 and 492 ns | 477 and 481 ns | 1,055 and 1,073 ns |

The first night on 64 machines with the leaders' group took 67 and 70 s, after 158 s on a slower cluster. Many other changes came between the two, and this one was not timed there alone.
Its shortest stages, `survey` and `check order`, took 0.4 to 0.6 s with their work, instead of 0.8 to 5.3 s. With the queues and the repeated tasks, `pack` took 10.7 and 15.3 s, against 11.0 and 17.1 s
on the previous cluster. **Its budget of 8 s is missed.** In the slower run, the median host's cores were busy for the first 9 s, and the rest was the wait for slow receivers and the commit.

A run's header then went from 8 bytes to 3, or 7 for the first of a piece. By calculation that saves 1.5% of the night's cells.

Every rank builds its host's catalog when a loop starts. With entries of 32 bytes that are sorted in place, 15,000 fragments take 273 page faults instead of 841,
and 1.8 to 1.9 ms instead of 2.7 to 3.0.

## Direct I/O for cells lost twice
New pages were 2.0 to 2.5 s of a host's CPU time in `pack` on the cluster. But a piece has about 2 KB, so ranks must read through the page cache. Direct writes alone,
as in the table above, only move the new pages into the steps, where one host's wait stalls all.

Commit 82b4a1ba therefore also drops the pages that are 32 MiB behind the loop, so that later reads reuse them. The night had 72 million rows, on 2 hosts of 2 cores, at a load average of 40 to 160.

| Seconds | Pack | Steps |
|---|---|---|
| The page cache, three runs | 3.0 to 3.2 | 3.4 to 4.1 |
| Direct writes, and pages dropped behind the loop; four runs | 2.7 to 3.8 | 12.3 to 13.6 |
| Direct writes only, one run | 2.6 | 4.2 |

The cause was not isolated. Either readers lag by more than 32 MiB, or the hint that drops pages delays the read-ahead on its thread. A distance that is safe for both copies would keep
about 320 of a host's 840 MB cached, and save about 1 s of CPU time a host. That did not justify steps that depend on the disk, so it was removed. Neither form ran on the cluster.

## Faults
A script ran 351 jobs of 1 to 10 hosts, two thirds of them in `run_on_leaders`, under up to six random faults each: killed ranks, the first rank of every host at once, pauses, and a host lost with its disk.
All gave the right cells. One took 17 s instead of at most 6, and its seed did not repeat that.

With `benchmarks/failover.py` on 6 hosts that shared 4 cores, a host that was killed or replaced in `parse` or `pack` added 0.5 to 1.4 s to a night of 6.8 s. The progress stood still for 0.27 to 0.49 s,
detection included. Each case ran once. After a recovery, a host now fetches the finished tasks' cells of its new partitions while the other tasks run; that was not timed by itself.

With a host replaced every 2 s, one night took 2.0 times as long. Another, at a load average above 200, made no progress in the export: a stage in `on_finish` stops its running tasks
at each recovery, and a replaced host takes its exported files with it.

## Wrong guesses
- The page cache seemed to be evicted within seconds. Of a file of 800 MiB, 744 MiB were resident after 30 s, and 620 MiB after 60 s. The events are read sooner than that.
- Progress was at first reported only by the rounds. Most stages of a small conversion then ended unseen, and the tests that stop a host in each stage waited forever.
  Inner stages now call their own `on_progress` on each leader.
- A host stopped to poll its store once its own messages had arrived. If its disk refused only another host's last message, it was never evicted. Batching made that likely enough to see.
- A host whose first request had timed out missed the first assignments. Its demand now stays until all hosts have made their offers.
