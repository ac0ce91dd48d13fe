# A host that is added during a job

## The problem
A machine that joined a healthy job stayed idle, because only the blocks of lost hosts could move to it. In a stage, not even those could.

## Options
| Option | Result |
|---|---|
| Every `--spare` takes a share | Rejected. A spare keeps the job's balance after a loss only if it is idle, and operators start it for that |
| A further role, `--join` | Chosen. Its host identifier has a range of its own, so every coordinator and requester knows the role without a message or a change of the stored membership |
| Shift all block boundaries, so that each host keeps one range | Not built: half of all ranks would restart, away from their input |
| Take ranks from every host | Not built: 64 ranges on one host, each an endpoint |
| Take an equal share from the eight busiest hosts | Chosen. The first version took each donor's last ranks, which gave eight endpoints. Adjacent donors now give adjacent ranks, which gives four |
| Move only if the estimate shows a gain | Rejected for an added host. One host more than 64 never shortens a step, but the eighth does, and stages gain from each |

Returned hosts now get ranks in a stage too, from that stage's own remaining time. Assuming that more stages follow would move ranks at the end of the export. The first version used the loop's
estimate, a fifth of the time, and moved ranks in an export of 7 s, which then had to commit its output again. A stage gains only the share of one host.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Giving ranks back
A **block** is the ranks with which one host started. Each block goes back to its own host, which has its shards and its earlier
output. A block whose host is still missing goes to an idle spare, and a block that a spare already runs stays there. The same
happens for a host that arrives after the start of the job, and for one whose quarantine has ended.

Ranks move back only while they are in a step loop or a stage, and only if its remaining steps or tasks gain more time than the move costs. A stage gains only the
share of its tasks that the further hosts take. For a
host that has been quarantined they must gain six times as much, because it may still be faulty. Nothing moves while a host
with ranks is silent or slow.

While hosts are lost in quick succession, an idle host is more useful as the spare for the next loss. So after two losses within 10 s, no ranks move back or to an added
host until 4 s have passed without another.

A host must first have been idle for 0.25 s, and the loop or stage must have run for 1.25 s since its last recovery. A host that returns
again within a minute of getting ranks waits 5 s, and that time doubles with each further return.

### Adding a host
The host takes the block of a lost host if there is one. Otherwise it takes an equal share of the ranks from the eight hosts that have the most. A step lasts as long
as on the busiest host, so a loop gains time once every eighth host has been matched by an added one. A stage gains at once, because hosts take its tasks as they finish.
Ranks that move read a data set from other hosts. Any other input must be on the added host, as for a spare.

### When a stage waits
A stage or a loop may wait for a file that only an idle host has, or for a further machine for its
copies. Every idle host that is neither quarantined nor draining then gets ranks, whether or not that saves time.
Blocks go back as above. A host that gets no block takes half of the ranks of the host that has most. No host loses its last rank, so a job with
one rank on each host cannot add one.
