# Waiting when ranks do not outnumber cores

## Problem
Such ranks are not bound to cores, and a leader spun for 1 ms before it slept. When other processes ran too, the kernel
put two ranks on one core, and each wait of one for the other cost the whole millisecond. One busy process at 32 ranks
on 32 cores made a step take 1,369 µs, and two jobs of 24 ranks took 3,045 µs each.

## Options
Mean µs of a blocking scan with total on 8 elements, two alternating runs, on an otherwise idle 32-core virtual machine.
"Busy" is an unbound shell loop. A dash is a run that exceeded 3 s: over 100 µs a call in the first four columns, over
300 µs in the next two, and over 6 ms in the last.

| Policy | 24 ranks | 24, 1 busy | 32 | 32, 1 busy | 24, 10 busy | 2 jobs of 24 | 24, 32 busy |
|---|---|---|---|---|---|---|---|
| Spin 1 ms, then sleep | 10.4, 10.0 | 10.1, 9.7 | 15.5, 17.5 | - | - | - | - |
| Spin 20 µs, then sleep | - | - | - | - | 184, 182 | 238 to 247 | 319, 2,231 |
| Always yield after 2 µs | 7.8, 7.3 | 7.3, 8.3 | 14.2, 13.2 | 24.3, 19.0 | 28.0, 34.8 | 33 to 45 | not run |
| Bind each rank, with the core balancer | 7.2, 14.2 | 15.0, 7.7 | 10.0, 9.9 | 30.9, - | 17.0, 24.3 | 21 to 25 | not run |
| **Yield while preempted** | 8.2, 8.1 | 8.4, 8.5 | 11.9, 12.1 | 13.9, 16.0 | 14.3, 13.7 | 17 to 24 | not run |
| The same, and migrate after a slow yield | 7.8, 8.3 | 7.4, 8.3 | 11.3, 10.4 | 15.9, 14.8 | 13.4, 17.4 | 16 to 20 | 3,044, 2,739 |

The chosen policy (`ContentionPolicy`) reads the thread's count of involuntary context switches once a millisecond.
While the count grows, the rank yields after every poll. A stall of 50 µs yields too, which finds a rank that is
runnable on the same core. After seven yields that each lasted a time slice, the rank sleeps in its waits for 100 ms
([a later fix](../bugs/tests/yields-beside-busy-processes.md) extends that period).

Two later runs, on hosts with more steal time, were slower throughout. In one, 32 ranks took 17 to 24 µs, with one busy
process 32 to 46, 24 ranks with ten busy processes 29 to 34, and two jobs 28 to 50.

## What failed
- **A short spin collapses even on an idle machine.** Waking an idle core takes about 50 µs, so presumably one sleep
  makes every other rank exceed its spin, and the job never returns to spinning.
- **Migration.** A rank that lost a time slice to a busy process moved itself with `sched_setaffinity`. It made no
  difference, so it was removed.
- **Yielding hid a bad placement.** With 24 ranks on an idle machine, nine alternating runs took 10.3 to 11.6 µs with
  the plain spin, 10.5 to 11.0 bound, and 10.9 to 14.4 with the first version of the policy. Ignoring up to two
  preemptions a millisecond did not help (10.5 to 14.1), so kernel threads were not the cause. The likely one is two
  ranks that start on one core and never sleep, since the kernel looks for an idle core at a wake-up. So a rank that is
  preempted often now sleeps once a millisecond. The table predates that change. On a quiet machine afterwards, eight
  alternating runs took 7.8 to 8.7 µs with the plain spin, 8.0 to 8.8 with the first version, and 7.5 to 8.5 with the
  sleep. The slow mode did not occur there in any version, so the explanation is unconfirmed, and the contended columns
  were not measured again.

## Limit
With a busy process on every core, a step takes about one time slice under this policy.
