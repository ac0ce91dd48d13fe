# `rankscan stop` exited with 0, and the job ran on

An independent model tester of the operator's tools addressed a host that was cut off, or killed its agent just after the reply.
The agent had replied while the request was only in its own memory.

The agent now replies when the hosts have agreed on the job's end. Until then it answers each repetition without a report, which restarts
the client's timeout. If the agent falls silent first, the command exits with 1 and says that the job may still run. A restarted agent gets the
request again. Its "I am in no job" does not end the command once another agent has answered.

Three other designs were considered, and none was built:

- Replying on the coordinator's directive proves nothing, because a cut-off host elects itself and directs its own stop.
- A client that collects a majority needs a route to every host, and the job is often gone 10 ms after the request.
- A confirmation by a majority in the directive would return sooner, but is in memory only, and needs the reply at the job's end as well.

The costs: the command lasts as long as the stop, up to `--grace-period`. The agent exits after its reply, so if all four copies are lost,
the command fails although the job has ended. A host that has not joined any job cannot know whether one runs. It stops, and the command says
exactly that, with status 0.

My first version waited forever for a job under another launcher, where nothing ends a rank that ignores the request. Such an agent replies at once again.
Its request cannot be lost while the job runs on, because nobody restarts it or takes over its ranks
(`ForeignLauncher.TheStopCommandDoesNotWaitForRanksThatIgnoreIt`).

Tests: `ClusterStop.*`. The second first paused a rank with SIGSTOP to delay the stop, which did not work, because a stop sends SIGCONT.
