# A lost host's old directory set the step count

## Symptom
A model tester found it (N16). With `--position-limit`, `--resume` and no `--steps`, one host still had the previous night in its output
directory, and lost its ranks during the conversion. The others exited with 0 under `--verify`, with the old night's step count: fees of
1,173,656.86 instead of 978,005.04.

## Cause
The stage `start` took the greatest stored step count of all hosts. Only the step loop compared identities, later, and only on the hosts
that still had ranks. The count travelled without the identity that gave it its meaning.

## Options
| Option | Verdict |
|---|---|
| Compare in the launcher | It does not know the events of delivered files, and may not have the files |
| Compare when the count is chosen, in the conversion | That covers one of four forms of input |
| Send a hash of the identity with the count | The refusal would no longer name the difference |
| On a difference, use the default count | The job's outcome would depend on whether the host had been lost: a refusal without the fault, success with it |
| Send the manifest with the count, and compare it on every rank once the events are known | Kept |

## Fix
The plan has the stored manifest, without its metadata, of the rank whose count it took. Every rank compares it before the first loop, with
the function that the loop uses. The steps that this job has already begun now precede any stored count; the maximum of both had the same defect.
Until the comparison, the count affects only the layout of the converted events, which a later job converts again if its count differs.

`ResumedStepCount.AnotherRunOnAHostThatLosesItsRanksIsRefused` shows it. A resume without `--steps` makes one further call of about 1 KB.
