# The known issues of release 0.4.0

## Problem
At 9d3dbe7 the README had 25 ways to a wrong result and 75 needless failures. After the redesigns, at b41038b4, it had 11 and 58, in the project's
internal terms. Each row needed a decision, and two submissions had just been refused for one timing-dependent test each. So a fix was taken only if it was small,
followed from an invariant and could add no race. [The README](../../README.md#known-issues) has what remains.

## Counts
Numbers such as F7 are positions in the second table of 9d3dbe7, and N1 to N14 are the rows that b41038b4 had added, in its order.

| Fate | Of the 75 | Of the 14 new rows |
|---|---|---|
| Removed by a redesign or an earlier fix | 29 | 0 |
| Fixed now | 1 | 1 |
| By design, and on the page of its subject | 2 | 2 |
| Moved to the wrong results | 0 | 1 |
| Still listed as a failure | 43 | 10 |

The 11 wrong results remain, for [these reasons](remaining-wrong-results-of-calls.md) and [these](what-a-reader-can-know.md), and N1 makes 12. One cosmetic defect is new: an error that is printed twice.

## The 31 rows that had left the README
They were checked against the tree. Two were still true.

| Rows | Subject | Evidence |
|---|---|---|
| F1 | The timeout of an MPI communicator's first call | The ordinary test `late_rank` |
| F12, F41 to F46 | Handover and disk checks of finished output | Those mechanisms are deleted; [two copies](two-copies-of-the-output.md) replace them |
| F17 | Two first memberships | Its test is now an ordinary one of `MissingHosts` |
| F27, F29 | Inferred amounts and split descriptions | [Nothing is inferred](declared-schema.md) |
| F30 to F33 | Cancellations and copies across converted files | Converted files keep [exact keys](exact-key-join.md) |
| F51, F53 to F57, F59, F64, F65 | Inferred order of loops and subgroups | [Marks](positions-and-marks.md) replace the inference; `RepeatedStage.*` and `SubgroupStages.*` |
| F60 to F63 | Retries in scripts | [One process for each start](one-process-for-each-start.md) |
| F73 | Over 4,096 failed ranks | `ReportSummary.ListsEveryFailedRankOfALargeJob` |
| F34 | Equal rows whose keys differ in letter case | **Still refused.** The input is ambiguous, and the manual states the rule, so it is by design |
| F75 | One key in millions of rows | **Still true, and listed again.** See below |

## The 58 rows of b41038b4
| Rows | Fate |
|---|---|
| F58: a partition and a killed rank in a subgroup's loop | [Fixed](../bugs/loop/partition-and-kill-in-a-subgroup-loop.md) |
| N4: a host joins as the job ends | [Fixed](../bugs/membership/spare-announced-before-its-listing.md) |
| F28, N7, N11: a book named `TOTAL`, a fee of over 8 decimals, local output on one machine | By design: `books.md`, `schemas.md` and `night.md` |
| N1: a restarted rank omits a loop without an identity | A rank gets a wrong value before the job fails, so it is in the first table |
| F2 to F4, N2 | Memory limits and MPI |
| F5, F67; F50, F52 | One line for late or repeated calls around a subgroup, and one for ports in use |
| F9 to F11, F13, F14 | One list: a live host gets `kNoQuorum` |
| F15, F38; F24, F39; F16, F35 | One line each for deadlines, lossy links and late returns |
| F7, F8; F22, F23; F25, F26; F40, N10 | One line each for a complete job that exits with 1, crash counts, a missed outcome, and finished output |
| F6, F18 to F21, F36, F37, F47 to F49, F66, F68 to F72, F74, N3, N5, N6, N8, N9, N12 to N14 | One line each, except that F68 and F71 share one |

## What the remaining fixes need
| Issue | What was found | What a fix needs |
|---|---|---|
| N5: both hosts with a part of the events are lost | It takes two losses before one copy is restored. After three of five directories were deleted, `--resume` converted again and gave the same digest and closing file | `is_recomputable` does not suffice: `pack` reads shuffles that are removed at the commit, and runs in `run_on_leaders`. The loop must end with a typed cause, all ranks must return to a mark that counts conversions, and the new set needs another identity |
| N6: `--export` resumes a run of 0.3 | It works if one host has all output, as with two hosts and two copies, and failed with four. The error advised a resume, which fails again; it now names the remedy | Those extents store no offsets. A stage must count the records of each step and partition on their hosts, and scan the counts |
| F8: a host is cut off in the last loop's final barrier | The replay is not affected, because it declares the job complete | The other ranks have exited, so their agents would have to keep the loop's outcome. Declaring completion at a loop's return would be wrong for a program with work after it |
| N9: a stop exits with 1 | The coordinator knows whether it issued the stop before it saw a failure, so the order need not depend on the 0.25 s | A field in `TerminationReason` that tells a rank's exit from other failures, since a failed disk must still fail a stop. It changes the protocol for an exit status, and was not built |
| N3: a pause in a stage, and later plain calls | The refusal prevents a wrong result | Returning ranks to their host needs a recovery outside a stage, which such a program does not handle |
| F75: one key in millions of rows | 2 million such rows took 784 MB and 15 s until their refusal, and 8 million 2.4 GB and 71 s with `--duplicates skip` (-O1, two shared cores). 8 million rows with 4 million repeated keys took 302 MB | The sorters spill, so the memory is probably the reader's, which holds one task's whole partition. Each block could reduce its repetitions of a key before the shuffle |
| N8: a shared closing file, and inputs of two formats | It fails after 100 attempts, because only one input has the currency | The job's identity must cover all that a closing file records |
| N13: a removed output directory | Two attempts with the replay did not reach it | A reproduction |

N6 has a new test. One for N8 passed 40 times, but its 100 synchronised writes took 3 to 5 s and depend on the disk, so it was not kept.

## Tests that could pass by chance
The 30 real-time C++ tests of known issues passed 40 times each, 20 at once on two cores, and eight short ones 100 times more. The other C++ tests use simulated time, or no clock.
Those of MPI and Python were not repeated here.
Repetition thus found nothing, and these assumptions were found by reading.

| Test | Assumption | Now |
|---|---|---|
| `KnownIssueSuspendedJob` | Rank 0 enters its barrier within 0.75 s | It suspends the job from within that barrier, and releases rank 1 afterwards |
| `KnownIssueRankSession` | A shell sets its trap before its child has connected | The shell reports that |
| `KnownIssueRestartCount` | The job has exactly three recoveries | It waits for the rank's restart, or the job's end |
| `KnownIssueResourceLimit` | No slow host is evicted | `--evict-slow-hosts never` |
| `KnownIssueJobEnd`, both | No agent waits 0.5 s for a core | `--kill-after` is 2.5 s, and the test waits 9 s instead of 7 |
| The four `*FinalBarrier` tests | Two hosts send their first messages within 0.5 s | Their ranks report that from `on_idle` |

**A wrong guess.** The Python tests seemed to need a batch that spans one particular step, and so to depend on the window's growth. An explicit window starts at its full size: the
symptom appeared with each of eight delays, and a misprediction at each of 70 steps.
