# Finding tests that fail by chance

## The problem
A CI run executes about 6,300 tests that depend on real time. Two runs in a row each failed one of them, and no full run between those passed. Retrying a failed test is not allowed, since it would hide
races of the product. Four of the causes were indeed there: a spare that announced itself too early, yields to busy processes, a rank that outlived its agent's socket, and a drain that was reported too early.

## What found them
| Method | Amount | What it found |
|---|---|---|
| The whole suite, repeated at 3 to 4.5 times CI's density | About 11 runs in release and 5 under ASan | Mostly limits on hangs that slow, healthy jobs exceeded. Three races, one of them in the product |
| The same with each `fsync` delayed by up to 100 ms | 2 runs | Four failures, one of them a drain that was reported too early |
| Idle cores with delayed `fsync`, on the replay's fault tests | 52 tests | Six whose fault came after the last step |
| Delays injected at a suspected point | Each known failure | The causes of [the storage model's races](../bugs/storage/races-in-the-fault-model.md) |
| Reading tests for acts that presume an unobserved event | Those changed since the last green run | Sleeps, kills of only a launcher, and a SIGCONT that could precede its SIGSTOP |

## Wrong guesses
- **That load is the worst case.** It slows the job as much as the test, so it hides every fault that can arrive too late. Neither test that had failed in CI failed in the loaded runs of the old code.
  Fast cores with a slow disk are the other extreme, and closer to CI.
- **That all failures of two runs were artefacts,** because their programs had been relinked under them. Four lay outside those minutes, and were real.

## The cost
Several fault tests got longer timeouts or smaller workloads, with the same assertions. [The check of the release](../bugs/night/check-of-the-release.md) lists them, with what they no longer cover.
The checks that a call returns within its timeout still fail if the machine stalls one thread for 60 ms.

A rank selects its part of a test by the launch options, so jobs of one test with equal options all run the first. One such test was found by reading; the others were not searched. Repeated 8 at once on 2 cores,
that test then failed 41 of 200 times, in the case that it had always run. It presumed that all ranks had finished a deferred call before one of them failed. With a barrier there it passed 400 times. No run of the whole suite had
shown that race, so repeating single tests on few cores probably finds more.
