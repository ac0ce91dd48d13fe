# A pod that restarted between two programs joined the second with the first

**Found by** an independent model tester of the client interfaces.

**Symptom.** Under Kubeflow's variables, each pod ran `program 1 && program 1000`. One restarted between the two, and both pods got 1,001 with success.

**Cause.** Under another launcher each program starts new agents, which form a new job. Nothing has counted the earlier program, as [the agent of `rankscan run` does](programs-of-one-script.md).
The processes, variables and messages are those of a valid first job whose ranks have their own arguments.

| Option | Why not |
|---|---|
| Require equal command lines | It refuses that valid job |
| Count each host's finished programs in a file | These variables do not name a job, so the count would include unrelated jobs, and differ on a new or replaced host |
| Count them for each parent process | It refuses a valid script that runs an extra program on some hosts or omits finished ones, if its ranks have their own arguments; and it needs storage that outlives the agent |

**Fix.** The last option, with a narrower test. The agent stores a script's first connection in a file of 24 bytes, one for each user, rendezvous, job size and rank. A script is named by its process and that process's start
time. The job fails if a script begins with exactly the command line that another has run first and has since left, and both scripts have one command line too.

**Failed attempt.** The first version did not compare the scripts' own command lines, and included interactive shells. It would have refused two jobs without any fault: a driver starts rank 0 itself and rank 1 through `ssh`, and
gives rank 0 one more option in the second job.

**Cost.** That file stays in the temporary directory. An offer has 8 more bytes.

**What remains.** With its own arguments, the restarted pod equals a valid one that omits the finished program; the tester's script was of that kind. A script that repeats its first program itself equals a valid one
in which only the others change their arguments. With one command line for both runs, the others' second run equals a retry, since no agent lives to see
their exit. The restart is also missed without a writable temporary directory, if the first program connects twice, if a wrapper such as `timeout` is each program's parent, or if the script omits its first
program but repeats a later one. Giving each program its own `MASTER_PORT` avoids all of these.

**Tests.** `PodScript.*`. `KnownIssuePodScript.*` shows the first remaining case.
