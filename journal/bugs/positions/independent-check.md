# Independent check of positions and marks

An independent model tester tried to make one call combine two steps. Reading which events change a position gave seven such programs:
[equal call counts](equal-call-counts.md), [equal loops](equal-loops.md) and [initial states](initial-state.md). The fault campaign came after the
first fixes, and found no further one.

## The campaign
Each input was a linear map derived from its day, step and rank. Ranks logged every prefix and total, provisional ones too, and an oracle in Python
recomputed them. After status 0 it also required every day on every rank, and equal final states.

| Dimension | Values |
|---|---|
| Layout | 4 or 6 ranks on 3 or 4 hosts in network namespaces; all agreement levels; with and without takeovers |
| Calls | Blocking, requests, deferred, groups, batches, long vectors; C++, C and Python |
| Structure | Subgroups by `split` and `create_subgroup`, nested, in threads, and beside a request of the job; loops with distinct, equal and no identities; a connection for each day |
| Recovery | Marks, one `run_with_recovery` for each day, the program's own `recover()` |
| Faults | Partitions in one and both directions, paused hosts, and kills of a rank, of one rank twice, of all ranks, of an agent and of a host |

| Runs | Outcome |
|---|---|
| 70 with marks, 34 of them with subgroups | All completed |
| 19 without marks | Completed |
| 72 without marks | Refused after a fault |
| 4 without marks | Refused at their second equal loop without an identity |

The 165 runs had 1,763 faults and 594,534 values, of which none was wrong. The last 96 ran on the final code.
`loop_simulator --positions --seeds 1000` reported no violation either.

Without marks, a program with subgroups was usually refused at its first fault, even a timeout without a restart. Version 0.3 retried those.

## The replaced tests
- `mark_test.cpp` and `subgroup_stage_test.cpp` check every value. The latter accepts any failure on a rank if one rank has `kMismatch`.
  No test replaces the one of a job's request that overlaps a subgroup's call; the campaign ran that program.
- The history checker has gained no exemption: its change affects a statistic. The recorder does not record `restore_mark`, so that call's wait is unchecked.
  A guess that its sequence numbers are wrong after a failed `restore_mark` was itself wrong: a call on a failed communicator reports its own number.
- The tests of a later `connect()` now expect a permanent failure instead of a transient one. The test of the final barrier had been [weakened](end-of-a-loop.md), and is restored.
