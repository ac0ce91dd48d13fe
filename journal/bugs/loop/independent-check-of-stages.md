# An independent check of `step`, partitions and data sets

A model tester that wrote none of the code worked from the manual, and then compared random programs under faults with a sequential oracle.

## A resume returned the result of other input
**Symptom.** A loop has an `input`, an `identity` and `allows_other_rank_count`. It is resumed after its files have changed. It returned the first run's carry and output, with status 0.

**Cause.** The replay must accept the same events in another data set, and set that option anyway. So the loop inferred from the option that the identity names the input,
and omitted the fingerprint. A program of release 0.3 sets it for another reason.

**Fix.** The replay states the fact with `allows_other_input`. Comparing fingerprints only for equal partition counts was rejected: they also depend on the division into tasks.

## A repeated stage returned the summaries of another
**Symptom.** Two calls of `run_tasks` under one mark, or in one `on_finish`, have equal task names and the default name. After a recovery the first returned 2, the second's result, instead of 1.
Without marks, one killed rank failed such a job. Python's and C's `write_data_set` have no stage name, so two sets from the same files sufficed.

**Cause.** A task log is retained by the stage's key. The manual required different keys, but nothing checked that, and the page on loops exempts programs with marks.

**Fix.** A stage whose key has returned at the same position, with no recovery since, is refused. Such a program thus fails in every run without faults.
Numbering equal calls was rejected, because a callback may make its first call only sometimes.

## Two loops on one data set failed at the first restart
The fingerprint counted as the loop's own identity, so the second loop passed the check that refuses loops with equal settings. One killed rank then failed the job.
Python's `carry type` had the same effect. Only the program's own parameters count now.

## `run_stage` could omit a missing host's files
This was found by reading. To parse files on local disks, a program must gather their names, and the manual sends such calls to `run_stage`. By default the job also starts without a
missing host. The list then lacks that host's files, and the job succeeds. Only the page on clusters said that a stage must give the same result on any host.

| Option | Verdict |
|---|---|
| A sentence in the manual | No fix: the program passes every run without faults |
| Count the stage's calls as calls outside a stage | It would end all later restarts and moves, although a new process gets the stage's result without a call |
| Refuse the attempt while the defaults have displaced ranks, unless `is_relocatable` is set | Chosen |

**What remains.** Tasks, and a loop's functions and callbacks, can read local files too. The library cannot see that, and the README lists it.

## Work between two stages was killed for ever
**Symptom.** No fault. Rank 0 works for 14 s between two stages, as when it writes a report. It was killed after 12 s, restarted, and began that work again, which only the limit of 100 restarts would have ended.

**Cause.** Programs of stages got the replay's `--kill-after 10s`. The replay computes only inside its stages.

**Fix.** That default now applies to agents and to ranks that the kernel reports as stopped. Any other rank gets the usual limit, shortly before `--recover-timeout`. The replay and an explicit option keep 10 s.
A notice at each stage's entry and exit was rejected: `on_finish` has the same trap, and a deadlock in the program's own code usually recurs after the restart.

## Open: a removed directory and a restart
A host's directory was removed during a loop. Replica files then appeared in it again, but no manifest. After a restart of that host's agent and then of all ranks, the job refused it as
the directory of an earlier run. This was seen once, and has no test.

With 2²⁰ partitions, a loop of one step had written 800,000 files and 3.3 GB when it was ended after 100 s.

## The campaign
1,026 jobs on 2 to 6 hosts of one machine had random counts, operators, parameters and windows, up to three loops and data sets, marks, and stages in `on_finish`. They met kills, pauses, reboots and drains,
and erased, stale, swapped and corrupt directories. Some resumed on other ranks or on changed input, or had tasks that are not deterministic. No printed carry or digest differed from the oracle's, and nor did
the output after any status 0. The defects above came from directed cases instead. No network was partitioned, except by pausing a host.
