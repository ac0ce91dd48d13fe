# The step loop in C and Python

## Problem

`StepLoop` takes C++ callables, and parameters of any type with `operator==`. C has neither exceptions nor value types.
Python has `==` that returns arrays, objects that alias, and an interrupt that can arrive in any function.

## Decisions

- **C parameters are a zeroed block of bytes,** compared with `memcmp` unless the program gives a function. The block is
  reused while it equals the prediction, so an unchanged step allocates nothing.
- **A C callback returns a message.** That alone would make a rank's death during a collective call in `on_finish` a
  permanent error. Returning the pointer of `rankscan_get_error_message` passes the transient status on instead.
- **Python callbacks get copies.** A view could be kept after the loop has reused its shared memory.
- **Python parameters are deep-copied when they change.** If a function refills one array, the prediction and the true value
  would be the same object, and every misprediction would go unnoticed. The comparison is structural. It tells 0.0 from
  -0.0, and equates NaNs, because a value that differs from itself can never be validated.
- **Both bindings always set `on_finish`.** The loop adds a barrier only if it is set, and a program may well set it on
  rank 0 alone.

## What failed

The loop discards the exceptions of speculated steps, which would swallow Ctrl-C. My first fix made all three functions
throw once an interrupt was pending. The other ranks then got `MismatchError`: a `get_parameters` that fails on one rank
only makes that rank leave the batches alone. The interrupted call is now repeated, and the next `fold` or `apply` throws.

## Speed

Microseconds for each exclusive scan of 64-bit sums, with 8 ranks on an idle virtual machine of 32 AMD EPYC vCPUs. Cells are the range
of three runs of `time_cpp`, `time_c` and `time_python.py`. A loop step also computes the total.

| Mode | 64 B: C++ | C | Python | 64 KiB: C++ | C | Python |
|---|---|---|---|---|---|---|
| Blocking calls | 1.8–2.1 | 1.7–2.1 | 3.0–5.5 | 48–55 | 71–87 | 48–55 |
| Groups of 100 | 0.32–0.36 | 0.43–0.46 | 2.9–4.0 | 51–72 | 84–96 | 67–87 |
| Loop, lockstep | 2.2–2.5 | 2.3–2.5 | 3.6–5.7 | 70–80 | 81–93 | 88–115 |
| Loop, default window | 0.20–0.30 | 0.30–0.34 | 2.9–3.3 | 67–77 | 65–72 | 74–87 |

Python adds about 3 µs to a step, in which it makes three calls and three arrays. On one host that hides most of the gain of
fusion; behind a link of 1 ms it would not. Long vectors gain nothing from fusion here. C's plain and grouped calls on 64 KiB
were slower than both C++'s and Python's in all three runs, although all three reach the same function. I did not find the
cause; the programs differ in the alignment of their buffers.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Parameters and exceptions in Python
- **Vectors** are copies with the dtype and shape of `initial`. `step` and `fold` either modify their array or return another. The
  loop adds the dtype and shape to the run's identity as `carry type`. With only that entry, the identity still counts as empty.
- **An operator that is not exact,** such as `SUM` on floats, needs `are_close` for `run_steps`. It gets two whole vectors, and all of its
  result must be true. An example is `functools.partial(np.isclose, rtol=1e-12, atol=1e-6, equal_nan=True)`.
- **Each of several loops** needs its own identity. `OutputOptions("", identity={"day": "1"})`
  gives it one without a directory.
- **Parameters** can be numbers, strings, arrays, and tuples, lists, dictionaries and dataclasses of them. The loop
  compares every attribute of a dataclass or a subclass, and also calls a hand-written `__eq__`. Objects of other
  classes need `__eq__` and must allow `copy.deepcopy`. `fold` and `apply` must not modify them, and must treat equal
  ones alike, such as two times that differ only in their zone. An instance of a dataclass with `eq=False` equals only itself
  if `get_parameters` returns it in two consecutive calls, like a constant; new instances are compared by their fields.
  The order of a dictionary counts, so it must be equal on
  all ranks: build it from a sorted set. If no step depends on
  earlier ones, pass `None` as `get_parameters`, which saves its copies of the carry, and implies `has_uniform_parameters`.
- **An exception** that the sequential program would raise becomes `OperatorFailedError` on all ranks. On the rank that
  raised it, the original is its `__cause__`. `KeyboardInterrupt` ends the loop even in a speculated step, and
  `MemoryError` becomes `ResourceExhaustedError`. `SystemExit` stays unchanged on the rank that raised it.
- **A signal handler's exception** acts like `KeyboardInterrupt`: it ends the loop even in a speculated step, and stays unchanged on
  its rank. The others raise `OperatorFailedError` or `CallInterruptedError`.
  The loop finds the handler in the traceback, for `SystemExit` also in those of its `__cause__` and `__context__`.
  A step's own call of a handler with a signal number counts too. If a handler is not written in Python, every `SystemExit` counts as a handler's.
- **To save a checkpoint on SIGTERM,** let a `signal.signal` handler set a flag that `is_stop_requested` returns.
  If the job is stopped and no rank has passed `is_stop_requested`, `run` raises `CallInterruptedError`.
