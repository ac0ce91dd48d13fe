# The release that a drain needs

## The problem

A drain moved a host's ranks unless a rank vetoed it, and a rank could do that only late in one function, which two of
the program's many paths called. Model testers found five ways around the veto
([the bugs](../bugs/storage/drain-took-the-only-copy.md)), and input files had no check at all.

## The design

The ranks write a **release** into the shared memory of the current epoch, and the draining host's agent reports it.
Without one the coordinator lets the next epoch begin on the same hosts. The parts:

| Question | Answer | Where |
|---|---|---|
| Is a release needed? | If the job has had a data set, is in a stage, or has made only relocatable calls so far | `policy/release_rule` |
| Does a task need the host? | The leaders compare the tasks' localities in each round. The stage runs on while one does, or while it has not listed its tasks | `input/stage_needs` |
| Do the others have every set and the output? | They fetch the only copies of all open and all remembered sets, and then state it | `input/drain_check` |
| Do enough machines remain? | The release has the number, and the coordinator compares it with the placement | `policy/release_rule` |
| What if no release comes? | After three fifths of the grace period the job stops if the ranks have said that they need the host. Otherwise the host leaves. It exits with 1 in both cases | `policy/release_tracker` |

## Options

| Option | Verdict |
|---|---|
| Call the old check on more paths | The failed epoch of R1 reaches no path |
| Run the check inside `recover()` | One rank may call it while the others are in another call, which is a permanent mismatch |
| State it after the loop's checkpoint | A host with gigabytes of output would miss the time limit, and stop a job that used to continue. The release precedes that copy if the output has more copies than there are draining hosts |
| Count only the running stage's tasks | The night reads its files in `parse` and again in `pack`, but not in between. The stages of one `run_on_leaders` therefore share their task lists |
| Keep every such list | Wrong at first: a list that follows `DataSet::is_local` kept a host for the rest of the function, which an existing test showed. Those end with their stage. A stage also hands over once before it trusts its list, because the localities of an export follow the output's copies |
| Treat a checkpoint that is not "saved" as no release | Wrong at first: the last step's never is, so the sweep's case `on_finish` recovered 29 times and then stopped |
| A release before an eviction or a quarantine too | A crashing host cannot give one, and a slow one gives it slowly. The host stays in the job with its disk, so the move can be undone instead: a job that waits **recalls** it, and it then keeps its ranks until the quarantine would have ended. Its later drain needs the statement that the hosts with ranks have everything |

Ranks outside stages and loops cannot be asked. For them the leaders leave the least copy count of all sets, which
releases fewer hosts than that number, for as long as the hosts stay the same.

## What remains

- A program cannot tell the library which files or sets a later call will use. A stage that has ended protects its files
  only within its `run_on_leaders`.
- A program with single copies that makes only plain calls for three fifths of the grace period loses the host, with 1.
- The sets and stages of subgroups were covered [later](../bugs/storage/drain-relied-on-the-ranks-memory.md).
- A stop for lack of a majority still gives 143 on all hosts, whatever they store: the last of several staggered signals
  must not turn a stop into a failure.
- With one copy of the output, a drain that meets a fault after the loop's final commit stops the job, with 1 on that host,
  although the loop could copy the output. That was 1 of 50 small nights with a signal at a random time; the others finished.
- A host behind a broken link, or with a failed disk, is not recalled.

## Cost

Nothing without a drain or a recovery, except one small call at a loop's commit. A drain whose
epoch fails, or that finds a task with the only file, takes one more recovery and 0.5 s. Each rank keeps the commit record
of every durable set that is not removed, and the leaders inspect those after each recovery.
