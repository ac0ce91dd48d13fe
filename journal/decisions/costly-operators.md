# Slicing a costly operator

## Problem
Sklansky's circuit has the least depth in whole-vector applications, ⌈log₂ p⌉. An operator whose cost is per element can
do better in the sliced shape, whose p − 1 applications each cover one slice. But if the cost is per call, the sliced
shape takes p − 1 times that cost, and one measurement cannot tell the two apart.

## Decision
Calibrate twice. The first calls are sliced. If their cost makes the planner leave that shape, the next four calls
measure whole vectors, and the planner then has a measured cost for both shapes. No application is made only to be
timed, since it could overflow on operands that the call never combines.

Mean µs of a deferred scan with total on 24 ranks, two alternating runs on an otherwise idle machine. The cost is that of
a whole vector, and `rankscan bench` charges it per element.

| Cost | Elements | ⌈log₂ p⌉ × cost | Sklansky | Two calibrations (sliced) |
|---|---|---|---|---|
| 10 µs | 8 | 50 | 64.5, 61.8 | 46.9, 42.3 |
| 10 µs | 64 | 50 | 95.4, 103 | 50.8, 52.3 |
| 100 µs | 8 | 500 | 566, 536 | 321, 326 |
| 100 µs | 64 | 500 | 611, 606 | 176, 181 |

An operator with a cost per call gets the Sklansky column. A forced butterfly took 92, 128, 817 and 856 µs in an earlier
run.
