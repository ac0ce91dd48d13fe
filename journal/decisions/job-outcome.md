# The outcome of a job

## Problem
Each launcher exited with the status of its own ranks, and of any failure that it had heard of. A spare has no ranks, so
it exited with 0 from a stopped replay, and the Slurm recipe reported success with 0.2% of the night saved. Conversely, a
fault after the last step gave a complete job status 1 on every host. Restarted launchers joined a stopped job that was
still lingering, and exited with it, 13 to 80 times in 80 s.

## Options
- **Spread each host's result with the polls, without a vote.** A coordinator that is cut off can then announce
  "complete" while its successor announces "failed".
- **The outcome is the last value of the membership's Paxos (kept).** It cannot conflict with a takeover, and it is stored like
  a membership. Among 1,000 simulated hosts the last step and the agreement take about 110 ms, and the busiest host sends about 300
  datagrams, heartbeats included.

A majority of complete hosts is not enough for an arbitrary program: the missing host's ranks may have had work left. So
completion needs a result from every host with ranks, or a rank's declaration for the whole job.

At first only the coordinator had those results, so its loss failed a job whose other ranks were still computing. Each poll
now has a bit for each member with a complete result. A bit is no vote, and it expires with its membership, because the next
one may give the host more ranks.

## Who may take it
"A launcher that starts afterwards begins a new job" cannot be decided locally. A new launcher can fetch the membership from
a host that is cut off and has not learned the outcome, and would then exit with 0 without having run anything. The proof
that it started in time is that a chosen value names it. That is why unused spares are listed in the membership too.

## How long to wait for a lost host
A host whose partition heals after the end can learn the outcome only from a host that still runs. Waiting 5 s would
lengthen every job that has lost a host by that much. One host waits 0.8 s for each lost host, and the others exit.

At first only that host told the lost one. The simulator then found a host that was evicted for a broken link to exactly that
host. Letting three hosts wait equally long made all survivors of a small job exit together, so a partition that healed
after the first exit was always too late. Now three hosts send the outcome, and one of them waits.

The last acknowledgement can be lost, and its receiver then waits 5 s for a host that has exited. With 15% loss on four
virtual nodes, that happened in more than a tenth of all runs. Four copies instead of two left at least 5 of 240: a host had
learned the outcome from an answer that asked for no acknowledgement. Such answers now ask for one, which left 3 of 400.

The simulator also found that a coordinator which sends but does not receive kept its followers, because its polls counted a
host with a final result as responding. Only recent statuses count now.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The outcome
A stop on another host can fail a call before this host learns of that stop. So a rank that fails after its epoch has failed counts as
stopped if its host learns of a stop within 0.25 s.

Hosts whose ranks have exited wait for the others for as long as those answer. If a host with ranks stays silent for
`--recover-timeout`, the job fails, because its ranks may have had work left. After a declaration or a failure, the
coordinator waits at most 3.75 s for the remaining hosts, or 1.5 times `--timeout` if that is longer, up to 45 s.

The coordinator's polls list the hosts whose ranks have all exited with status 0, and the next coordinator inherits that
list. So the job still completes if such a host is lost, provided that a majority remains and that a poll, sent about every
0.2 s, had listed it. The list is kept in memory only. If such a host reboots, its new launcher runs the ranks again, and their
`connect()` fails. The job ignores that failure, and the launcher votes and exits with the job's outcome. It waits
`--recover-timeout` for a silent host, and then exits with the status of those ranks.

A host whose `--recover-timeout` expires fails the job only if it has been in contact with a majority for the last 10 s, or for half
of that timeout. Otherwise it exits with status 1 alone, and is lost to the others.

Each host stores the outcome and passes it to its neighbors. It waits until 5 s after the end for a voter that does not
acknowledge it, and for 0.8 s for a lost host or a spare. It does not wait for a host that has drained.
A host that is cut off for longer exits with status 1, although the job
may be complete. No host exits with status 0 unless the job is complete. With `--virtual-nodes`, the launcher takes the outcome
from any of its agents. An agent that has missed it then waits 5 s after its ranks have exited, or twice `--timeout` if that
is longer, up to 60 s.

A launcher takes the outcome only if a membership has listed it, or the coordinator had its report before proposing the
outcome. A launcher that starts later begins a new job.
