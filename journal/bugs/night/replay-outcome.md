# The replay's exit status was decided locally

Independent model testers of storage and of the operator's tools found three of these. The spare's status was a documented limit.

| Trigger | How it showed |
|---|---|
| A host with a local disk dies just after the final checkpoint, and the job is stopped or fails during the repair | The survivors printed the result and exited with 0, without a third of the output |
| `--verify` or `--closing` fails | A spare exited with 0. It never wrote a closing file, although the manual said that every host does |
| SIGTERM during `--verify` | Statuses 0, 143, 0, after the hosts had agreed on success |
| A rank is killed with no restart left | 137 on its host, and 1 on the others |

## The cause

The agreed outcome came before the last required work, and each launcher then replaced it with what it had seen. A result in the
monitor meant 0, even if a later recovery had found output missing. A stored error meant 1. A rank that had such a result even
declared the job complete after its loop had failed.

## The fix

The launcher returns the agreed status. A rank declares completion only after the loop has returned. `--verify` and `--closing` run
in `on_finish`, on a thread of each host's reporting rank, while all ranks poll with an all-reduce. Their failure is therefore an
agreed one, and a host that is lost meanwhile is taken over and its output repaired, as at any step.

| Where the two tasks could run | Verdict |
|---|---|
| In the launcher, with a second agreement | A second protocol for the end of a job |
| In a rank after the loop, without the declaration | A rank or host that is lost at the end would fail a complete job |
| In `on_finish`, without a thread | The call timeout would expire during a verification |
| In `on_finish`, on a thread | Kept |

My first version elected the reporting rank anew after each recovery. A second rank would then have written the books to a pipe
again, so a surviving reporter now keeps its role.

A host without ranks has no books, and 65,536 of them do not fit into an outcome. The outcome carries the digest, a hash of the
closing file and whether any host has verified. Such a host accepts a closing file with that hash, as on a shared file system.
Otherwise it replays sequentially, compares both values, and writes the file. If it cannot, it alone exits with 1: a spare must not
be able to fail the job. Fetching the books from another host would need a TCP port in jobs that use only UDP.

After the outcome, a termination signal takes effect 2 s late. Ignoring it would make a launcher with a blocked output unkillable.

The agent first crashed when it read the summary: it does not inherit the launcher's mapping of the monitor, and must open it.

## Costs

- On 4 shared cores, `-n 64 --virtual-nodes 4 --generate 50000000` took 329, 396 and 401 ms before, and 351, 352 and 398 ms after. With
  `--verify` it took 1,155, 1,259 and 1,404 ms before, and 1,286, 1,502 and 1,589 ms after. Those runs include the wait for the declaration.
- The ranks stay alive during `--verify`, and a stop during it gives 143. `--resume` then repeats only the verification.
- A host without ranks that has a local `--closing` path spends a sequential replay. With only a share of the shards it exits with 1.
- A host that is cut off just after its last step exits with 1, where it used to trust its own result.
- With `--max-restarts 0`, a rank that is killed after the final checkpoint fails the job.

## Tests

`ReplayOutcome.*` holds the job between its final checkpoint and its end, with a FIFO as one host's closing file. The original
interval was a few milliseconds. `StandardDescriptors.SigtermAfterTheOutcomeChangesNeitherTheStatusNorTheResult` has the signal.
