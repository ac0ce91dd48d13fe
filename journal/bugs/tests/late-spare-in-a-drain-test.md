# A drain test raced with the start of its spare

**Found by** a model that repeated the tests under load after an intermittent failure of CI.

**How it showed.** `ADrainOfASpareWithTheOnlyCopiesStopsTheJob` saved no checkpoint in 1 of about 110 runs on overloaded cores.

**Cause.** A job does not wait for its spares. The failed run kept no logs, but a spare that was started 0.1 s late gave the same symptom: the
ranks found no copy of their shards, and failed before the drain.

**Fix.** The test starts hosts 1 and 2 after the spare has joined host 0.

**Cost.** The test takes 5 s longer.
