# A subgroup's members and a mark's type were not compared (H1, C2)

**Found by** two model testers.

## H1: two subgroups with one tag merged
**Symptom.** Ranks 0 and 2, and ranks 1 and 3, used tag 7. Ranks 0 and 3 got a total of their own inputs with `kOk`. Different orders of one list gave
ranks that nobody had asked for.

**Cause.** The identifier covered the parent and the tag, and each agent took the members from its first caller.

**Fix.** The identifier covers the set of members. Each agent compares its ranks' orders, and its offer carries a hash of that order. An identifier with
the order would have been simpler, but ranks with different orders would then wait for the recover timeout. Ranks with different sets still do.

**Tests.** `SubgroupMembers.*`.

## C2: a mark was reinterpreted
**Symptom.** In Python, `set_mark` converted a tuple to float64 for an int64 state. After a restart, a balance of 3000 was 4652992471259676672.

**Cause.** Only the size was compared. C++ had the same gap.

**Fix.** The core takes a description of the type: `typeid` in C++, and the dtype and shape in Python. It is compared in each call of a process, and
between ranks in `restore_mark`. C has none.

**Tests.** `Marks.TheTypeOfTheStateIsCompared`, and `check_type_of_mark` in Python.
