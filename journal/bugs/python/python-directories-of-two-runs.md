# A Python loop without an identity mixed the directories of two runs

**Found by** the model that merged the two places which decide whether a program has named its loop.

**Symptom.** Two runs with other inputs each stored their output on two hosts. A resume of the second got one directory of each, and returned the first run's carry, 8 instead of 800. `OutputReader` returned
records of both. A C++ loop is [refused](../storage/directory-of-another-run.md).

**Cause.** The package adds `carry type` to each identity, and the manifest took that for the program's identity. [The same mistake](python-loops-counted-as-named.md) had been fixed only for subgroups.

**Fix.** Both places ignore that parameter, through one function. No stored value changes. Stored Python runs with manifests of versions 2 and 3 still resumed, also with one empty disk.

**Cost.** Python loops without an identity get the refusals of C++ loops: for directories that two jobs have started, even with equal input, and for a path that an omitted loop has used.

**Test.** `test_directories_of_two_runs_without_an_identity_are_refused`.

## Two further symptoms

An independent model tester of the clients found the same cause. Daily loops reused one path, and after a restart of all ranks day 1 continued day 2's checkpoint (1914 instead of 1500), which 573733a refused. The fix above covers that.

On subgroups of one host, day 2 also counted as the repetition of a lost day 1, so the job exited with 0 without that output. The records of finished loops had two more tests for an empty identity.
All now use `has_program_parameter`. Test: `LastLoop.WithOnlyACarryTypeIsNotRecomputedByTheNextLoop`.
