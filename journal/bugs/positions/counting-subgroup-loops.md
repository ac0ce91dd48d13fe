# Counting a rank's finished subgroup loops cannot detect a repetition (open)

**Problem.** A wholly restarted subgroup [can repeat day 1](order-of-subgroup-loops.md#what-remains), and its result is then [combined with the others' day 2](days-mixed-on-columns.md). The idea was to keep each rank's count
or list of finished loops where a restart does not lose it, and to fail if the rank goes backwards.

**Counterexample.** Two programs ran on three ranks with their own `recover()`, and summed the subgroups' results after a `split`. Rank 0 is a subgroup by itself, and was killed between the days.

| Program | Rank 0's loops without the kill | Sum | With the kill | Sum |
|---|---|---|---|---|
| Valid: rank 0 uses its result of day 1 on both days, and computes it again after a restart | 1 | 410 | 1, 1 | 410 |
| Invalid: rank 0 has a loop for each day, and restarts at day 1 | 1, 2 | 500 | 1, 1 | 410 |

With the kill, all ranks of both programs make the same calls with the same arguments. The programs differ only in a call that the killed process never made. So even a complete and durable history
must accept both or refuse both, and any rule that closes this case refuses a program that is right today. A bare count says less: the library does not see an omitted loop, so the next
loop raises the count whether it is a repetition or not.

**Decision.** No rule was built. A fix needs the program to name the day in the call that combines the results, which is a new interface. A program can check that itself, by reducing the minimum and the maximum of its day.

**Tests.** `KnownIssueSubgroupLoopOrder.*`.
