# Every Python loop counted as named

**Found by** an independent model tester of restarts.

**Symptom.** Two days ran unnamed loops on subgroups. After a restart between them, day 2 returned 100 instead of 150. The same program in C++ was
refused.

**Cause.** The package adds `carry type` to each identity, so no rule for unnamed loops applied.

**Fix.** That key alone names no loop. It stays in the identity, because checkpoints store it.

**Cost.** Python programs now get the same refusals of unnamed loops as C++ programs.

**Tests.** `test_step_loop[killed_rank_between_unnamed_subgroup_loops]`.
