# Python: mismatched arrays, process exit and NumPy 2

## Arrays that differ between ranks

Ranks compared only the element size and the count, so a broadcast of `float64` into `int64` succeeded with reinterpreted
bytes, and so did a sum of the shapes (2, 3) and (3, 2).

- *A second collective that compares dtypes.* Rejected: it doubles the rounds.
- *Append the dtype to the operator's name.* Rejected: a broadcast has no operator, and the name is a key of the plan cache.
- *Chosen:* `Call::data_description`, which shares the name's hash and text in the signature, so that no message grows.

`str(dtype)` cannot be that text, because equal dtypes print differently, for example with `align=True`. NumPy also drops
the masks of arrays inside a list, so the check for masked arrays searches lists and tuples.

With all the changes of this entry, a scan of 64 bytes on one rank took 1.74, 1.76 and 1.16 µs, against 1.62, 1.13 and 1.14
before (`benchmarks/interfaces/time_python.py`, alternating launches on a loaded machine).

## A forked child

The shared memory is `MADV_DONTFORK`. The child reuses those addresses for its heap, and the exit handler then unmapped
them, which ended in SIGSEGV. A fork handler now marks the inherited communicators, which are never used or destroyed. The
C API does the same with a counter of forks, because `getpid` would add a system call to each collective.

## A daemon thread

Python before 3.14 calls `pthread_exit` in a thread that takes the GIL during finalization. That unwinds through a
`noexcept` destructor, and the process aborts. Blocking such a thread forever avoids the abort, but leaves its communicator
open, which is a rank failure. So the exit handler first interrupts the other threads' calls and waits for them, and
blocking is the fallback for an operator that does not return within 3 s. A stopped thread gets `SystemExit` and does not
block, because it may hold a lock that a later exit handler needs.

## NumPy 2

Debian 12's pybind11 2.10 reads a dtype's size and flags at their offsets in NumPy 1. Under NumPy 2.4.6 the import failed,
only because it happens to check the size of `MAP_DTYPE`. Requiring pybind11 2.12 would have ended the build from Debian's
packages. The binding instead reads `itemsize` and `hasobject` as Python attributes, and passes strides explicitly. One
binary passes the package's tests under NumPy 1.24 and 2.4.6.
