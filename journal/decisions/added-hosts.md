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
