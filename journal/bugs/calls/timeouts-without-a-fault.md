# Two timeouts without a fault: not reproduced

One occurred [at 4,096 ranks on four machines](../../decisions/slow-start.md), and one [in the simulator](../../decisions/lane-leader.md) with four batches in flight.

The attempt: four launchers with 1,536 ranks on three cores, which is the same 512 ranks a core, replayed 60 million generated events in 3,000 steps with the
default timeout. None of 16 runs had a timeout. These runs lasted about 4 s, against 50 s for the one that failed, and had no network. The simulator's case was
not tried again. There is no test, because nothing shows the symptom.
