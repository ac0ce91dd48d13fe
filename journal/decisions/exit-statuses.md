# Exit statuses and SIGTERM

## The problem

The launcher's status began as 0, and each known failure had to change it. Every path that forgot to do so reported success:

| Path | Cause |
|---|---|
| A spare of a stopped or failed replay | Replay ranks exited with 0 after an error, to avoid a restart. Only the launcher that shared their memory knew better |
| A signal to the agent alone | The agent ignored its ranks' statuses, and assumed that the launcher had the signal too |
| A rank's last output, in a pipe of more than 64 KiB | The relay read each pipe only once at its end |

The status now begins as 1, and only an agreed complete outcome makes it 0. Replay ranks close their communicator before they
exit, which already prevents a restart, so they can exit with their true status.

## When is a job complete?

| Rule | Verdict |
|---|---|
| All ranks have closed their communicators | Rejected. A rank may write its results afterwards, and an exception closes the communicator too |
| The step loop has finished | Rejected. A program may run a second loop |
| All ranks have exited with 0 | Kept, unless they may have received SIGTERM: many programs answer it with status 0 |
| A rank says so | Kept. It is the only sound way to forgive a rank that is killed after its peers have exited |

The replay does not declare in `on_finish`. No recovery follows a declaration, so a reporting rank that is killed just then
would lose the books. It declares when it leaves. The result used to be overwritten in place once the timings were known, which
had the same window; it now alternates between two slots.

## An agent that fails at the end

A stopped agent was killed after `--kill-after`, and its successor ran the finished ranks again, which failed the job. The first
plan was to let the launcher collect the ranks' statuses, as their subreaper. That alone exits with 0 and loses the ranks' last
lines, which are in pipes that only the dead agent had open. So a stopped agent is resumed once a rank has succeeded. After a kill
the statuses are collected, and that host fails if a pipe was still open.

## When a stopping job's ranks get SIGTERM

At first the agent forwarded SIGTERM as soon as the job stopped. A process test showed that a step loop without a handler then
died before its checkpoint, and resumed from step 0. Never sending the signal to ranks that poll would break programs whose handler
ends work outside the loop. So the agent reads in `/proc` whether its ranks catch SIGTERM, and defers it only if one does not.

## SIGTERM to every process of a host

| Option | Verdict |
|---|---|
| Start ranks with SIGTERM ignored or blocked | Rejected. Their children inherit that, and a stop could no longer end them |
| Restart a rank that SIGTERM killed during a drain, outside `--max-restarts` | Kept for `run`. The agent's own signal may arrive later, so it judges such an exit after 250 ms |
| A replay rank ignores SIGTERM unless its agent sent it | Rejected. A signal to one rank would do nothing |
| A replay rank passes any other SIGTERM to its agent | Kept. A signal to any of the host's processes drains it |

## The check

1,000 short replays on one to three hosts each got one fault: a killed rank, a killed agent, or SIGTERM to a launcher, to all
processes of a host or to all launchers. It came at the start, in the middle, or within 10 ms of the final checkpoint. No launcher
exited with 0 while the output was incomplete, and after each of the 412 kills every host exited with 0 and printed the result.
