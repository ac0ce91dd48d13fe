# Where the manual promises less than the brief

**Found by** a model reviewer who compared the manual with the brief, and the pages with each other. This entry has the verdict
on each limit. q is ⌈log₂ p⌉.

## Limits that no implementation can remove
| Limit | Argument |
|---|---|
| A host without a majority gets `kNoQuorum` | To that host, a partition looks the same whether the others have committed the call or failed it. It must return within the timeout, so any definite answer is wrong in one of the two executions |
| Two hosts tolerate the loss of one particular host | If each could continue alone, both would in a partition |
| A host that returns after the decision can get `kEvicted` | The majority may not wait for it beyond the timeout, and the data that it lacks may have been only on a host that is gone. Failing the call would be a mixed outcome, and success needs that data |
| A provisional value can precede a failure | It is, by request, the value before the agreement. The outcome is that of `wait()` |
| `none`, `survivors`, `layout` and `--timeout none` weaken promises | Each is an explicit choice, and no default |
| A call returns late if its process gets no core, and advances only when it is called | A thread that does not run cannot return; see [late-return-without-a-core.md](../bugs/calls/late-return-without-a-core.md). The timeout starts at the wait, because before that the caller has not asked for an outcome |
| MPI calls have no default timeout | A correct MPI program may reach a collective arbitrarily late; see [mpi-defaults.md](../bugs/mpi/mpi-defaults.md) |
| A blocking call on two hosts takes 2 rounds, where q is 1 | Suppose that rank 1 succeeds after one round, its own message is lost, and its host dies. Rank 0 has a majority, and sees what it would if rank 1 had never entered, so it must fail. That breaks uniform agreement |
| With one port, a blocking call under `uniform` takes about 2q rounds | Before a rank succeeds, it must know of a majority that has rank 0's input in some form; otherwise those hosts may die, and the rest must fail. After q − 2 rounds at most a quarter of 2^q hosts have it. Hearing from another quarter that got it later takes q − 2 more rounds after round q − 1. So 2q − 3 is a lower bound, and exceeds q + 1 from 32 hosts on. The barrier after the last deferred call is the same second half |
| A pipelined call exceeds the round bound | A link carries S segments in S rounds, and the brief asks for that path. Its vectors of 8 to 64 affine maps are never pipelined |
| Forced settings can exceed the round bound | `--algorithm linear` asks for a pattern of 2(h − 1) rounds |
| Only element-wise vectors are pipelined | Another operator cannot be applied to a segment |
| An operator must be pure, and a declared property true | No finite number of samples proves a property of an opaque function. The loop's defaults trust fewer declarations than before; see [loop-false-exactness.md](../bugs/loop/loop-false-exactness.md) for the rest |
| A rounding operator does not give the bits of the left fold | That fold is a chain of p − 1 dependent applications, since nothing may be regrouped. Within q rounds, one rank would have to make nearly all of them. For the same reason a scan combines ranges that the fold never forms, and those can overflow; the step loop then falls back to the chain |
| The exact map has integer coefficients | A product of fractional coefficients needs ever more digits, so a fixed width must round, and is then not associative |
| A job ends if a majority loses its state, and hosts without state can start a second one | Such hosts cannot tell a first start from a partition; see [duplicate-node-ranks.md](../bugs/membership/duplicate-node-ranks.md) |
| A rank can die after its success, and a complete job can exit with 1 on a host that is cut off | No call can be atomic with the caller's next instruction; see [faults-at-the-end-of-a-job.md](../bugs/termination/faults-at-the-end-of-a-job.md) |
| Equal trades without identifiers, and plain CSV that is cut at a row, are accepted | Each is, byte for byte, also a valid input; see [truncated-and-dropped-input.md](../bugs/input/truncated-and-dropped-input.md) |

## Fixed
| Limit | Entry |
|---|---|
| The MPI library's defaults had no agreement, and bits that depended on the layout | [mpi-defaults.md](../bugs/mpi/mpi-defaults.md) |
| The ranks of a dead agent, and hosts whose majority needed an idle voter, got `kNoQuorum` | [stopped-agent.md](../bugs/calls/stopped-agent.md), [voters-of-a-view-change.md](../bugs/membership/voters-of-a-view-change.md) |
| The loop trusted identities, parameters and in-place promises | [loop-placeholder-identity.md](../bugs/loop/loop-placeholder-identity.md), [loop-stale-parameters.md](../bugs/loop/loop-stale-parameters.md), [loop-false-in-place-promise.md](../bugs/loop/loop-false-in-place-promise.md) |
| Two machines with one node rank ran two copies under `run` | [duplicate-node-ranks.md](../bugs/membership/duplicate-node-ranks.md) |
| Identifiers that repeat after 65,536 rows, and columns with unusual names | [repeated-and-cancelled-rows.md](../bugs/input/repeated-and-cancelled-rows.md), [unused-columns.md](../bugs/input/unused-columns.md) |

## Fixable, and not fixed
None of these was attempted. Only a forwarded MPI call can give a wrong value, if MPI itself does.

| Limit | A possible fix | Test |
|---|---|---|
| With one port, a blocking call whose operator can fail takes 24 rounds on 4,096 endpoints, even under `survivors`. A deferred one takes 12 | The brief needs agreement only among live ranks, so the lower bound above does not apply. With an all-gather, every endpoint could evaluate all prefixes, and so find the same failure. That costs 4,094 applications instead of 21 | `KnownIssueRoundBound.AOnePortedBlockingScanUnderSurvivorsWithAnOperatorThatCanFail` |
| A long vector that is not pipelined can exceed the round bound: 900 KiB of a rounding operator take 18 rounds on 1,000 hosts, where the bound is 11 | Size an endpoint's memory by the call, instead of limiting it to 32 MiB | `KnownIssueRoundBound.ALongUnpipelinedVectorOfARoundingOperator` |
| A repair under `survivors` ignores the timeout | Check the deadline between applications, and return `kEvicted`. That would turn a late success into an unknown outcome | `KnownIssueLateOutcome.ARepairUnderSurvivorsEndsWithinTheTimeout` |
| MPI calls that are always forwarded have no promise | Execute more kinds of call; see [mpi-unattached-calls.md](../bugs/mpi/mpi-unattached-calls.md) | `mpi.*.known_issue_*`, for calls without an attachment and for a reduce-scatter |
| `failed_ranks()` can be partial above 4,096 ranks. It is still the same on all ranks | A decision of several datagrams | `KnownIssueReportSummary.ListsEveryFailedRankOfMoreThan4096` |

## Limits that break no promise of the brief
- The brief leaves the application bound to us. It is loose: 171 on 4,096 endpoints, where the default blocking scan makes 47
  applications with 15 ports, and a one-ported one 21. On 64 hosts of 64 ranks, one port meets the round bound with 12 rounds.
- `run` restarts no rank by default, because a program may not be safe to run twice. Other launchers own their processes, and a
  subgroup's loop cannot replace a rank. The call fails on all ranks, and a rerun gives the same bits.
- The platform is Linux, with one byte order and no address translation. `--verify` needs all shards on one host. The systemd and
  Kubernetes recipes have not been run.

## Contradictions between the pages
Fixes of the code removed those about corrupt part files, saved steps, closing files on spares and mismatched batches. The others
were statements that lacked a condition which another page had, and now carry it or link to it. The C ABI was one: its functions are
only added, but the soname changes with each minor release, so programs must be linked again.

Following the manual's commands showed three faults. Two pages used one output directory, so the second page's first replay with
output was refused. `examples/map_records.py` printed equal names for the books of two accounts. A resume with other opening books
blamed only `--trades` and `--seed`; that name is stored and determines the run's id, so it stays, and a further line names
`--opening`. The tests are `ReplayOutput.TheNumPyExampleNamesTheAccountOfEachBook` and `ReplayOutput.AResumeWithOtherOpeningBooksNamesThem`.
