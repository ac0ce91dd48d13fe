# Drains after a restart, and drains during a subgroup's stage

A model tester found these with small programs that use marks, nested stages and subgroups.

| How it showed | Cause |
|---|---|
| After one host's ranks had restarted, or after two hosts had been drained and restarted, a drain stopped the job | A rank that continues at a mark, or gets the result of `run_stage`, has no handle of earlier sets. As a leader it reported no copies and accepted none, but the plan chose it |
| After every leader had restarted, a host with the only copy exited with 143 | No process knew of the set, and an empty list counted as a release |
| After a restart of one host's ranks, an unused spare waited for 15 s and exited with 1 | The new leader had not counted the copies, which was reported as 0 copies |
| A host with the only copy of a subgroup's set exited with 143, once it had lost its ranks or its agent had restarted | The check skipped hosts without ranks, and its flag was in the agent's memory |
| A host with the only file of a subgroup's running stage exited with 143 | Only the job's communicator was checked for a stage |

## Fix

- `input/durable_sets` has the remembered sets. The leaders share them once in each epoch that runs a stage or a loop, and
  again in a drain. A set includes each host's own path, from the copy reports, because the paths may differ.
- A drain plans no copy for a host whose path is unknown, such as a spare that has never had a handle.
- A release states whether its ranks have ever known of a set. If they have not, a host that has had one exits with 1.
- A host that has not counted the copies abstains. Each count covers all hosts, and without any count the minimum is 0.
- The launcher's memory has the flag for a subgroup's set, and it applies to hosts without ranks too. A host that is
  signalled during a subgroup's stage exits with 1, because that stage cannot state a release.

The tests are `DrainAfterRestart.*` and `SubgroupDrain.*`.

## Rejected

- Using another host's path for a new leader: the copies would be where the program never looks.
- Listing a received set in the epoch's placements: its leader does not serve it after the inspection.
- Adding a received set to the `SetHistory`: its leader misses the removal, and would contradict the others.

## What remained

A later set hid one that all ranks had forgotten, and a restarted launcher did not know of a subgroup's set.
[The host's registry](drain-relied-on-the-ranks-memory.md) has fixed both, and has replaced the flags above.

## Cost

Two more gathers among the leaders in each epoch with a known set, and one broadcast of the commit record for each set that
a leader lacks. Each copy report has a path.

## A regression of the move during a drain
The first version let a host revise its move request during every move, and not only while a release is pending. A step loop ends its wait for a copy when it
sees the move, so the request was withdrawn before the ranks had left the epoch, and the returned host never got ranks.
`RemoteShards.TheJobWaitsForTheLastCopyToReturn` failed in every run, but was among the tests that a timeout had cut from the builder's run. It was first taken for a race under load.
