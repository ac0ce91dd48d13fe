# A newer clang-tidy, because the checks took most of the CI's time

clang-tidy 14 took 886 s on 16 cores, and the whole CI 31 minutes. A profile of one test file showed no costly check: the largest had 8% of the time, and all of them walk the system headers.

| Option | One test file | Result |
|---|---|---|
| Parsing alone | 3.1 s | The floor |
| Version 14 | 16.4 s | |
| Version 22, from Debian 12, which skips system headers | 4.6 s | Chosen. 1,021 files took 492 s on 16 loaded cores |
| Fewer checks, or only changed files | | Rejected: a header's change can break any file |

Every check of version 14 stays enabled. Five of them became stricter, and their finds were fixed, except for a new rule that applies De Morgan's laws. Of 46 new checks, 33 are enabled. The others
contradict the style, as with seeded random numbers and the size of enumerations, or had finds that were not worth a change.

The first sanitizer build after a large change came late, and found two types named `PlannedFile` in one namespace. The linker had merged their vectors' code, and the optimized build hid the overflow.
