# Starting 4,096 ranks, and binding them to cores

All figures are from a 32-core virtual machine that other builds and jobs were using, so compare neighbouring runs only.
The program is `tests/process/launcher/programs/recovering_rank.cpp`, dynamically linked. Times run from the launcher's
start until the first rank has finished one scan.

## Starting ranks
The target is 3 s. The first version forked each rank from the agent: 4.1 s with labelled output, 2.4 s without. `perf`
put 77% of the agent's time in `fork`: 43% copying page tables, and 23% copying the descriptor table, which has three
entries for each running rank and so makes the total quadratic.

| Option | Runs | Serial `fork`, run just before |
|---|---|---|
| `vfork` | 7.2 s, 15.5 s | 6.7 s, 7.9 s |
| Helpers that close unrelated descriptors and each clone 32 ranks with `CLONE_PARENT` | 2.4 s | 4.8 s |

I expected `vfork` to win, because it copies no page tables. It lost, presumably because the parent then waits for each
child to be scheduled, on a machine whose cores are busy with the earlier children's `exec`. Threads were not tried: their forks would serialise
on the address-space lock.

Later runs with helpers, which also include one kill and recovery, took 1.5 s with 9 other runnable threads, and 3.0 s
and 3.6 s with about 40. On 64 virtual nodes the same job took 1.4 s.

## From a kill to running again
| Job | Fault | Reported to all ranks | All have finished the next scan |
|---|---|---|---|
| 8 ranks, 4 virtual nodes | Rank killed | 1.8, 2.1, 15.4 ms | 6, 9, 32 ms |
| 4,096 ranks, one host | Rank killed | 47, 52, 80 ms | 544, 583, 1,721 ms |
| 4,096 ranks, 64 virtual nodes | Rank killed | 104 ms | 495 ms |
| 4,096 ranks, 1,000 virtual nodes | Agent of host 0 killed | 430 ms | 2,068 ms |

The slowest runs of the first two rows had about 40 other runnable threads.

## Binding ranks when cores suffice
Whole-job time for 8 ranks and 20,000 scans, alternating; bound ranks were on cores 0 to 7.

| | Runs |
|---|---|
| Not bound | 60, 62, 58 ms |
| Bound | 141, 122, 75 ms |
| Two such jobs at once, not bound | 65 ms |
| Two such jobs at once, bound to the same cores | 135 ms |

Binding gains nothing here: spinning ranks do not migrate anyway, and a bound rank cannot leave a core that another
process uses. So ranks are bound only when they outnumber the cores. With neither binding nor spinning the job did not
finish in 2 s. Spinning has its own cost: while about 190 other threads were runnable, 16 ranks did not finish 1,000
scans in 5 s, bound or not.

## One error for each launcher
When the rendezvous failed, every rank of `bench` and `replay` printed the same error: one line a rank. The workers now
share a table of message hashes with their launcher, the one that already makes agents report a failure once. A rank opens
it only when it has an error, so start-up does not read it; a rank that cannot open it prints anyway. The library prints
nothing, so a user's program still gets the error on every rank. No other option was built or timed.
