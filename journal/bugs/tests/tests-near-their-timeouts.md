# Four tests were near their timeouts on loaded cores

**Found by** a model that repeated the tests under load after an intermittent failure of CI. It ran up to about 40 tests at once on 13 cores. CI
runs 8 process tests at once on 16.

| Test | Time in full runs of `.ci/run` | Under load | Change |
|---|---|---|---|
| `python.package` | 37 to 50 s | Up to 131 s, with a timeout of 120 s | Three CTest tests share its cases |
| `LongVectors.CountsAbove31BitsGiveExactResults` | 11 to 40 s | Its call twice exceeded the timeout of 50 s | It runs alone |
| `LocalDisks.TheOutputOfADrainedHostIsRecomputedAndItsOwnCopyStaysValid` | 4 to 23 s | Twice killed after 60 s of steady progress | It reserves 8 CTest processors instead of 2 |
| `JobSize.ManyBooksFinishWithDefaultOptions` | 1 to 5 s | Once, under ASan, its step exceeded the default timeout of 2 s in all 10 attempts | The same |

Two consecutive runs of the long vector on two cores took 17.8 s and 4.5 s, with 25 s and 4 s of system time. The likely cause is memory
that the virtual machine's host has not mapped yet.

**Cost.** Each test stage now waits for the long vector. No test's workload or checks have changed.
