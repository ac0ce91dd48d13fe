# A drain stopped the job although a host without ranks had the copies

A model tester paused a host until a spare had its ranks, let it return, and then drained another host. All hosts exited with 143, and said that
only draining hosts had some partitions.

## Cause
The ranks see only the copies of hosts with ranks.
- A draining host that has no directory for a set counts as having all of it. So the partitions of the returned host seemed to be only on a spare without any file.
- A subgroup's set goes only to hosts that have named a directory for it. With two such hosts, one idle and one draining, there was no receiver. This case was new with
  [the host's registry](drain-relied-on-the-ranks-memory.md): before, the draining host left with 1.

## Fix
After a refusal, the draining host's agent requires a move that gives ranks to the idle hosts that have had some, as a stage does that waits for their files. The ranks are
then asked again. A refusal stops the job only if there is no such host, or the next membership has the same hosts. The time limit of the drain still applies.

The tests are `DrainBesideReturnedHost.*`.

## Rejected
Counting a host without a directory as having nothing. A launcher that has lost its state directory can have files that it does not know of, and would get 143.

## Cost
One more recovery, only after a refusal. If every host has one rank, or ranks move only to spares, the job stops as before.
