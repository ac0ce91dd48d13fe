# Some shared mappings were not excluded from core dumps

**Found by** a model tester, who read `/proc/PID/smaps` of a replay.

**Cause.** Only the epoch's region had the advice. The launcher's memory, which has the durable state, and the mapped tables of a host's ranks are created elsewhere.

**Fix.** All are excluded from core dumps, and the tables from forks too. The launcher's memory exists to be inherited by its agents, and a rank loses it when it executes its program.

**Test.** `SharedMemory.IsExcludedFromCoreDumpsAndFromChildrenThatDoNotNeedIt`.
