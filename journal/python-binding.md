# The Python binding: cost and safety of a call

## Problem

A call with a built-in operator may cost at most 3 µs more than in C++, must release the GIL, must react to Ctrl-C, and
must not let Python code crash the process. The C++ API has three rules that Python code breaks easily: buffers outlive
their request, one thread uses a communicator at a time, and provisional views end at the next call.

## Cost

One design was built: pybind11 methods that take `py::handle`, read the array header directly, and fill a `Call`. No
Python wrapper is on the path. Exclusive scan of 64-bit sums, µs a call, in two sets of three alternating launches on a
shared machine (`benchmarks/interfaces`):

| Ranks, vector | Set | C++ | C | Python, built-in | Python, callable |
|---|---|---|---|---|---|
| 1, 64 B | 1 | 0.19, 0.17, 0.10 | 0.20, 0.10, 0.10 | 1.51, 1.08, 0.92 | 0.92, 0.92, 1.54 |
| 1, 64 B | 2 | 0.17, 0.11, 0.10 | 0.19, 0.10, 0.18 | 0.97, 1.09, 1.39 | 0.98, 0.94, 0.93 |
| 8, 64 B | 1 | 82, 1.88, 2.05 | 385, 2.07, 1.95 | 2.99, 3.42, 3.47 | 9.5, 10.9, 10.8 |
| 8, 64 B | 2 | 1.68, 2.02, 1.96 | 1.74, 2.15, 1.83 | 3.26, 3.48, 3.61 | 9.9, 10.5, 10.6 |
| 8, 1 MiB | 1 | 453, 426, 469 | 440, 443, 484 | 484, 458, 410 | 994, 1174, 874 |
| 8, 1 MiB | 2 | 447, 465, 444 | 438, 1218, 434 | 1082, 428, 440 | 3816, 900, 984 |

The outliers come with load from other jobs. Python adds about 1.0 µs at one rank and 1.5 µs at eight, keyword argument
and GIL release included, and nothing measurable at 1 MiB, so there is no hidden copy. C is indistinguishable from C++.
That is half the budget, so a hand-written vectorcall entry was not tried, and no profile was taken.

## Safety

| Question | Chosen | Rejected, and why |
|---|---|---|
| An invalid array on one rank | `Call::argument_error`: all ranks raise `InvalidArgumentError` | A local `TypeError` leaves the others waiting, and they then report a timeout instead of the cause |
| Operands of a Python operator | Copies | A view of shared memory can be kept after `recover` unmaps it, or modified while other ranks read it. The cost of the copies was not measured by itself |
| `wait_provisional` | A copy | The view would dangle after the next call |
| A dropped `Request` | The communicator keeps its arrays until `recover` or `close` | Waiting in the finalizer lets the garbage collector choose when a barrier runs, on any thread, even inside an operator |
| Two threads, or an operator that calls the communicator | A flag under the GIL; `RuntimeError` | A mutex deadlocks on re-entry, and lets threads order calls differently on each rank |
| Exit without `close` | An `atexit` handler closes | Python does not destroy every global, and an exit with an open communicator is a rank failure |

## The wheel

Debian 12 has no scikit-build-core, so `setup.py` runs CMake and installs the component `wheel` into the package. The test
packages the existing build, which avoids compiling the core twice. The wheel first required `numpy<2`;
[python-safety.md](python-safety.md) removed that limit.
