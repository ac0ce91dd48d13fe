# Verifying a replay on all hosts

## Problem

`--verify` replayed all events on one core of each host that had the option. That host needed all shards, so it did not work with
local disks, and its time grew with the whole input. It is also the oracle of many fault tests, so it must not rely on the step loop's own checks.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Run the sequential rules inside `apply`, and let the loop's telescoping hash prove the hand-overs | It reads only local data, but trusts the library, and never sees the steps before a resume |
| A second loop whose `apply` has the sequential rules and its own telescoping sum | With sparse vectors there is no whole state to hash, and a version for each book does not prove the order |
| Derive each range's start from the stored records | It needs `--output`, and financing events change a book without a record |
| **Sample states during the steps, and check the ranges between them as tasks** | Chosen |

The samples are hints. Range 0 starts from the opening books, each range must end in the next sample, and the last in the result, so a wrong or
missing sample can only fail the check or lengthen a range. A sample within a step includes the surcharged books, which are compared too.

## What it costs

- A range spans all partitions, so nearly all events cross the network once more. Ranges of one host's partitions would be local, but
  20,000 steps on 64 hosts would need 1.28 million samples.
- Samples are in the ranks' memory. Their positions are scattered over the partitions, so a killed rank loses every p-th one.
- A resume has no samples of the saved steps. A loop without output recomputes them first.
- Every rank holds all samples: at most 2 MiB, or 8 samples. With 65,536 books, only 8 tasks verify.
- A host that adds `--verify` late gets one long range for the steps before it joined.
