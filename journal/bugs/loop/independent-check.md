# An independent check of the step loop's verification

An independent model tester wrote programs from the manual, and compared each with its own sequential program. The other files of this directory have the faults.

| What ran | Count | Result after the fixes |
|---|---|---|
| Random C++ loops in 8 layouts, from 1 rank to 12 ranks a core and 5 virtual nodes: three functions, in place and sparse, chained or not, ten kinds of false option, mispredictions, throwing partial results, stops, and a checkpoint interval of 300 µs. After a failure the saved output was read, and the corrected program resumed | 2,984 | No wrong carry, digest or saved byte; no failure of a true program |
| The same, with a rank killed within 3 steps of the false one | 671 | The same |
| A C program with garbage in its padding and four kinds of false option, in 3 layouts | 39 | The sequential result, or an error |
| Python parameter values, with and without `has_uniform_parameters` | 28 | Two failed needlessly; the encoder was changed for both |
| The history scenarios `loop-*` and `moves-*`, before the fixes | 10 | No violation |
| The simulator with false options | 200 seeds | No violation |
| The loop's unit and process tests with ASan and UBSan | 910 | No report. 13 failed on the text of the new error, which was then corrected |

With uniform parameters, every random loop that succeeded had the result of rank 0's parameters. Those loops did not find the faults: each came from reading the code, or from an existing test.
The tester's first oracle was wrong: its corrected program touched other elements than the broken one, and a resume rightly kept verified output of the latter.

## Tests that were read again
- The C test of `has_exact_identity` used a rounding operator, for which the loop ignores the flag, so it compared noise. It and the Python test now use exact operators, and
  require a factor of 2 again, after subtracting the verification's applications.
- `SharedLane` allowed a rounding operator all 3n applications. It makes 1.82n there, and the bound is now 2n.
- `DefaultChecks` and `OperatorFailure` require the rank and the element again.
- The generated programs accept `kMismatch` for a false `is_exact`. Wrong carries can give leaders different parameters, so the manual now says so.
- The tests of the check interval had no remaining subject. Errors that cancel inside a lane are now part of an in-place result, by definition.

## What remains
- A sparse chained loop trusts a `get_parameters` without captures to be equal on all ranks.
- If `operator==` ignores a difference, such as a zero's sign, a false `is_in_place` or `is_exact` can change that part of a result.
- An exact operator fails if equal states have different bytes that the loop cannot identify: numbers in C, a union without `operator==`, an unreduced fraction.
- Leaders whose parameters differ can fail with "mismatched calls", which does not name `get_parameters`.
