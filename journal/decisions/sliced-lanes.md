# A core for each rank: slice the vector instead of the ranks

## Problem
With 24 ranks on 24 cores, the first working version took 11 to 14 µs for a blocking call with total on 8 elements of
128 bytes, and 67 µs on 64. The targets are about 7.7 and 12.8 µs. A profile showed nearly all time in waits and cache
misses, not in the operator. The roofline is the cache-line transfer, 0.28 µs: each dependent signal costs one for the
flag, one for the data behind it, and one for the writer to take the line back from its readers.

## Options
Measured with a harness that forks 24 pinned processes and runs the production engine with a cheap fallible operator;
p50 in µs, one run of 10,000 to 20,000 calls each, on a machine shared with compilers.

| Shape | Dependent signals | Vectors read by a lane | 8 elements | 64 elements |
|---|---|---|---|---|
| Central lane | 4 | 23 on one lane | 13.6 | 67.4 |
| Butterfly, radix 5, then all-to-all confirm | 3 | 8 | 8.2 | 24.3 |
| Sklansky, then all-to-all confirm | 7 | up to 7 | 8.1 | 22.2 |
| Sliced, at most 4 slices | 2 | 6 + 2 | 7.6 | 24.2 |
| **Sliced**, a slice for each lane | 2 | 1 + 2 | **6.4** | **13.4** |

In the sliced shape lane j scans slice j of all inputs. All applications then precede the second signal, so that signal
is the confirm barrier too: a lane prepares before it, and what follows is only copying, which cannot fail.

Each change by itself, on the sliced shape:

| Change | 8 elements | 64 elements |
|---|---|---|
| Prefetch all remote operands once a batch of signals has arrived | 8.8 to 6.4 | 16.6 to 13.4 |
| Prefetch the result slots for writing while waiting | 6.5 to 6.0, 6.8 to 6.4 | 13.2 to 12.5, 13.3 to 12.6 |
| Prefetch the next call's input slot for writing (not kept) | 6.0 to 5.9, 6.4 to 6.1 | 12.5 to 12.1 |
| Control words 128 bytes apart, against adjacent-line prefetch (not kept) | 8.7 to 8.5, 9.1 to 9.1 | not run |

Wrong guesses: the radix-5 butterfly was expected to reach 5 µs, and Sklansky, with more than twice the signals, to be
far behind it. They tied, so the bytes moved between cores matter as much as the hops. The same binary also measured
6.4 µs and 8.7 µs ten minutes apart, presumably as the hypervisor moved virtual CPUs, so only alternating runs compare.

## Limit
A slice calls the operator L − 1 times, so an operator whose cost is per call, not per element, must not be sliced.
`costly-operators.md` describes how the planner tells the two apart.

## The prefetch that was not there
`rankscan bench` later took 10 µs where the harness had taken 6. A probe of the same two exchanges, with threads and no
library, gives the floor: 2.2 µs for the signals alone, and 4.5 µs with the data. So a bare scan cannot be much more than
twice as fast as Open MPI's 10 to 12 µs. In that probe, tagging each cache line instead of signalling was slower (6 to
7 µs), and giving all slots the same page offset changed nothing.

In the library, skewing the slots against TLB conflicts, a tighter polling loop and pinning all gained nothing (10.1 µs
before; 10.3, 10.0 and 10.0 after). Time stamps around the instructions then showed 3.1 µs in 23 applications, all of it
in their loads. The disassembly had no call of the operand prefetch: GCC had removed it as free of side effects. With it
restored, p50 fell from 10.2 to 7.5 µs at 8 elements, and from 21.7 to 17.5 µs at 64.
