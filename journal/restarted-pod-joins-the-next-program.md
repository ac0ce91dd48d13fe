# Open: a pod that restarts between two programs joins the second with the first

**Found by** an independent model tester of the client interfaces.

**Symptom.** Under Kubeflow's variables, each pod ran `program 1 && program 1000`. One restarted between the two, and both pods got 1,001 with success.

**Cause.** Under another launcher each program starts new agents, which form a new job. Nothing has counted the earlier program, as [the agent of `rankscan run` does](programs-of-one-script.md).
The processes, variables and messages are those of a valid first job whose ranks have their own arguments.

| Option, none of which was built | Why not |
|---|---|
| Require equal command lines | It refuses that valid job |
| Count each host's finished programs in a file | These variables do not name a job, so the count would include unrelated jobs, and differ on a new or replaced host |
| Count them for each parent process | It refuses a valid script that runs an extra program on some hosts or omits finished ones, if its ranks have their own arguments; and it needs storage that outlives the agent |

Giving each program its own `MASTER_PORT` avoids it.

**Test.** `KnownIssueForeignLauncher.APodThatRestartsBetweenTwoProgramsDoesNotJoinTheSecond`.
