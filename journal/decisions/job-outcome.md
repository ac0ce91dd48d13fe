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
