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
