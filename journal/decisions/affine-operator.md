# The exact affine operator

## Problem
A step applies the operator about twice a rank to 8 to 64 maps, on the critical path of a call that should take 5 µs.
It must be exact and overflow-checked, with the same results and the same failures on every processor.

Real values rule out the easy bounds. A price with 8 decimals reaches 2^50 and is a *linear* coefficient (dividends,
close-outs), so 32-bit vector multiplication does not apply, and "bits of the largest upper coefficient plus bits of the
largest lower one" is 100 although no single product is large. Cash has 16 decimals and passes 2^64 at about 1,845.

## Definition first
Overflow means that a *final* coefficient does not fit. One slow routine decides that, in 192 bits. A fast kernel only
composes or declines, so kernels cannot disagree about failures, and each may use whatever bound is cheap for it.
Defining overflow by the intermediate values of the scalar code would have forced its order of operations on the rest.

## Roofline
A composition is 27 products of 64 bits and 9 of 64 by 128 bits; it reads 256 bytes and writes 128. Moving that data with
no multiplication takes 1.0 ns a map (measured). The AVX-512 kernel is about 64 vector operations by our count; at an
assumed four a cycle and the nominal 2.6 GHz, that is 6.2 ns. It measures 6.4 ns, so it is bound by instruction count,
and a faster kernel needs fewer operations, not better scheduling.

## Variants
Nanoseconds for an application, three interleaved runs each, g++ 12, 2.6 GHz AMD EPYC, with other jobs on the machine.
The rows marked * were one-off additions to `benchmarks/operator_benchmark.cpp`.

| Variant | 8 maps | 64 maps |
|---|---|---|
| 192-bit accumulation (the fallback) | 532, 537, 550 | 4,360, 4,302, 4,279 |
| Scalar, overflow flag after each operation* | 123, 122, 132 | 1,345, 1,335, 942 |
| Scalar, **no checks*** | 91, 110, 92 | 709, 743, 707 |
| AVX2 linear part, scalar translation, **no checks*** | 87, 84, 104 | 803, 635, 635 |
| Scalar with checks, specialised for a book's shape (kept) | 78, 80, 79 | 601, 608, 608 |
| AVX-512 with checks, any shape (kept) | 52, 52, 52 | 409, 405, 408 |
| Vector addition of the operands: the data movement alone* | 15, 10, 10 | 66, 66, 67 |

- **Overflow flags instead of wide accumulation**: 4.4x by itself.
- **The shape**: 1.6x by itself. In a book's maps, the position depends only on itself and nothing else depends on the
  cash, which leaves 7 + 5 products. It is one template parameter; other maps take the general scalar code.
- **AVX-512**: 2.4x over the general scalar code, and 1.5x over the specialised one. Every product is computed modulo
  2^64 and again as a double. The doubles bound each product separately, which is what 2^50 prices need. There is no
  vector instruction for the high half of a product, but the same doubles give it: below 2^110 a term, the estimate less
  the wrapped sum is within 2^63 of the right multiple of 2^64, so rounding recovers the carry exactly. The low words
  must be read as signed: a small negative position has an unsigned low word near 2^64, which times 2^50 would fail the
  bound on ordinary data.
- **AVX2 lost.** The plan was a cheap bound followed by unchecked arithmetic. But AVX2 has neither a 64-bit product nor a
  conversion of 64-bit integers to doubles, and with the bound left out entirely it is still slower than the checked,
  specialised scalar code. So there is no AVX2 kernel. Checks were not the cost (about a quarter); products were.

Not built: transposing eight maps into vectors of one coefficient. We count about 43 operations a map, a gain of some
17 ns at 8 maps, for a second kernel and a remainder loop.

## Evidence
60,000 random pairs for each kernel, concentrated on the bit counts where kernels decline and results overflow, under all
four floating-point rounding modes, equal a 256-bit reference in value and in failure.

## The other operators
The built-in operators are plain loops, compiled three times. For 1,024 doubles under SSE2, AVX2 and AVX-512 (one run):
sum 166, 104 and 92 ns; minimum with NaN propagation 436, 131 and 102 ns. The Q32.32 map takes 52 ns an element and is
not tuned, since the replay does not use it. It saturates and sets a sticky flag: it may not throw, and wrapping would
corrupt a total silently.
