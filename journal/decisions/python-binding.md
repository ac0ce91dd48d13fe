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

## In-place steps and touched elements

`benchmarks/interfaces/time_loop`, with 16 ranks on 2 cores, in which each rank adds to 8 sums in each step. These are µs a
step in three alternating runs, on a machine with three times as many busy processes as cores.

| Elements | Language, operator | 0.2.0 | Unchanged program | In place | Touched elements |
|---|---|---|---|---|---|
| 8 | C, built-in | 2.0, 1.9, 1.9 | 1.8, 2.2, 3.0 | 1.2, 1.7, 2.0 | 2.5, 3.5, 3.9 |
| 8 | C, its own | 2.8, 2.1, 2.3 | 2.3, 2.5, 2.8 | 1.6, 1.3, 1.7 | 3.5, 4.1, 4.0 |
| 8 | Python, built-in | 48, 38, 51 | 36, 27, 29 | 29, 27, 28 | 50, 51, 53 |
| 8 | Python, its own | 102, 100, 94 | 63, 62, 64 | 41, 36, 37 | 60, 59, 60 |
| 16,384 | C, built-in | 384, 359, 431 | 194, 238, 183 | 68, 67, 70 | 348, 304, 348 |
| 16,384 | C, its own | 427, 447, 431 | 247, 217, 247 | 83, 119, 78 | 355, 41, 272 |
| 16,384 | Python, built-in | 782, 594, 555 | 381, 338, 322 | 268, 204, 273 | 363, 79, 368 |
| 16,384 | Python, its own | 1,172, 1,634, 1,368 | 592, 896, 826 | 336, 520, 361 | 424, 481, 442 |

The long vectors ran only 600 steps, so their last column is mostly the first access to the loop's memory. The same
34,000 page faults took 0.2 or 0.7 s of system time on this virtual machine. One run of 6,000 steps in C took 36 µs a step.

The largest gap is between Python and C, and comes from the arrays that each call gets. Both changes were timed on one rank:

| Change | Before | After |
|---|---|---|
| Reuse the argument array, unless a function has kept or changed it; 8 elements | 3.8, 4.3, 2.5 | 2.2, 3.2, 3.0 |
| The same with 16,384 elements | 24, 32, 28 | 21, 30, 25 |
| `None` as `get_parameters`, so that the carry is not copied; 16,384 elements, 8 touched | 11.9, 11.8, 10.2 | 8.2, 8.2, 8.0 |

With 8 elements, the interpreter and NumPy then take 76% of the time, and the binding's own code 4%. Views instead of
copies would help long vectors, but were rejected for the reason under Safety: a traceback alone keeps an argument alive.

`view[index]`, as in C++, was rejected for `SparseView`. It would have to return a copy, so `view[3]["cash"] += 1` would
silently do nothing. `touch_elements` returns an array that is stored after the call, and refuses a repeated index.

## The wheel

Debian 12 has no scikit-build-core, so `setup.py` runs CMake and installs the component `wheel` into the package. The test
packages the existing build, which avoids compiling the core twice. The wheel first required `numpy<2`;
[python-safety.md](python-safety.md) removed that limit.
