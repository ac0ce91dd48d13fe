# The first version

The first version is commit `5d9715d`, the earliest with the whole replay, recovery and the cost model.

## Figures
`rankscan replay --generate 3000000000 --steps 20000`, in seconds, alternating with the later commit `fd061db3db5c` on a
fresh 32-core virtual machine. All 14 replays gave the digest `d61f836dbc6e0fa3`, and the first runs on virtual nodes
also passed `--verify`, at 3 rounds a step.

| | `5d9715d` | `fd061db` |
|---|---|---|
| 4,096 ranks, one host | 43.3, 31.2, 30.6 | 39.3, 35.1, 30.4 |
| 4,096 ranks, 64 virtual nodes | 84.2, 65.3, 58.4 | 68.8, 81.4, 60.5 |
| 3,000 ranks, 64 virtual nodes | 49.2 | 67.8 |
| Time that the virtual CPUs waited for the host, in each of the three runs | 108, 13, 4 | 92, 54, 3 |

There is no measurable gain on these rows: the medians are 12% and 5% worse, inside the first version's range, and the times
follow the host's contention. The single pair at 3,000 ranks neither shows nor excludes a regression. The yielding wait,
the sliced shape and static linking were already in the first version; their gains are in their own entries. What came later
concerns long vectors, contended cores, the choice of plan beyond 64 machines, and faults.

On 64 real machines, a commit a few minutes older than commit `5d9715d` replayed and verified 2,000 steps on 4,096 ranks
in 22.9 s (11.4 ms a step, 3 rounds). The comparison with Open MPI at 1,000 ranks was run only on later commits: 5.1x at
8 elements and 38x at 64 on a disturbed machine, then 16.5x and 15.8x on a quiet one.

Three changes to waiting followed `fd061db` (see waiting.md), and were not timed against the first version. Before the last
of them, on a disturbed machine, 4,096 ranks took 4.4 ms against a futex barrier of 2.6 ms (1.7x); after it, on a quiet
one, 2.4 ms against 1.06 ms (2.2x). Those two runs do not compare. At 64 elements the gap to the barrier is 4x or more.
The likely cause is that 128 ranks' vectors of 8 KiB exceed a core's 1 MiB cache; it has not been profiled.

## After the work on the working set
Commit `9e49c76f6c76` against commit `5d9715d`, alternately on a fresh machine with under 2 s of waiting for the host:
the night took 21.1, 19.4 and 20.4 s against 26.1, 23.8 and 22.2 on one host, and 36.8, 33.6 and 35.6 against 50.9, 47.8
and 50.1 on 64 virtual nodes. 3,000 ranks on virtual nodes, the open pair above, are now 1.44 times faster. The gain on
one host is smaller than the 1.7x to 2x seen on a machine whose caches were contended
([working-set.md](working-set.md)): on this one the first version was not yet over the cache's limit at 8 books, but it was
at 64 (1.65x).

On 64 machines nothing was gained measurably: 10.6, 12.7 and 14.7 ms against 10.8, 12.7 and 22.6. That cluster slowed
down during the run, and the raw pattern with it (6.9 to 9.9 ms). Its night took 261 s, where an earlier cluster took 227 s
with older code, and its 512-rank ratio was 3.0 to 3.6, where the earlier one's was 4.4. Neither pair is from one run.

## After the changes to formation and the view change
Commit `b37073e6226b` against commit `5d9715d`, on a machine that other virtual machines disturbed (243 s of waiting in
one run): the night took 23.5, 59.6 and 24.4 s against 57.0, 28.3 and 34.6. The ratio of the medians, 1.42, is mostly
noise; 1.17 above is the better estimate, because nothing on the fault-free path changed. A second comparison confirms
that: `bc6765f` took 25.4, 22.0, 25.5 and 24.0 s against 35.8, 24.8, 22.7 and 26.8 for `fc71886`.

A third cluster of 64 machines ran the night in 207 s. That is the cluster, not the code: alternating with it, commit
`5d9715d` took 12.0, 13.7 and 11.6 ms a step against 13.5, 10.9 and 12.2.
