# One job on x86-64 and aarch64

## Problem
Each rank chooses its plan from the same costs, in floating point. GCC fuses a·b + c on aarch64 and not on baseline x86-64,
so the estimates differed in their last bits, and ranks chose different plans among nearly equal ones. A call's hash covered
its signature but not its plan, so nothing compared the choices.

## Options
- One rank chooses and sends the plan: a round trip for each new shape, and a protocol for faults during it.
- Integer costs: a rewrite of the model, which could change the plans, and so the bits, of `--parenthesisation layout`.
- Round the estimates before comparing them: that only moves the boundary.
- Chosen: use only operations that IEEE 754 defines exactly, and compare the architectures in CI.

## What differed
`tests/architectures` prints the candidates of 1,400 calls with their estimates, 200 runs of the window policy, and the
built-in operators on 16 special values. It runs natively and under qemu.

| Cause | Found by | Fix |
|---|---|---|
| Fused multiply-add | A mixed job | `-ffp-contract=off`, and `-fno-fast-math` against an enclosing project's flags |
| The application's rounding mode | Reading the code | The planner sets the default mode while it runs |
| NaN results of sums and products: 36 of 64 rows | The comparison | The first NaN operand, else the negative NaN of x86-64 |
| Inline xxHash 0.8.1, which breaks strict aliasing on ARM: all 1,400 hashes | The comparison | `XXH_FORCE_MEMORY_ACCESS=0`. The replay's digest and the file checksums use the inline form too |

The window policy gave equal windows even with fused operations. It and the planner call only `ceil` and `ldexp` of libm,
which are exact. The hash now covers the plan, so a cause that we missed gives `kMismatch`.

Afterwards the outputs are identical. Jobs of 2 to 8 alternating hosts ran four collectives at all lengths up to 3,000 in
increments of a fifth, and two replays on four such hosts passed `--verify` and `records --check`. No real ARM machine was used.

## Costs
The x86-64 build had three fused instructions, all in overflow estimates; the rounding affine kernel takes 106 ns for 8 maps
either way.

Selecting the NaN with a comparison and a mask made the SSE2 and AVX2 kernels 43 to 68% slower. x86-64 returns the first NaN
operand by itself, and the mask only undid the compiler's freedom to swap the operands. Whole registers therefore use one
instruction in assembly, and only the remaining elements use the mask. That loop needed unrolling to match the compiler's own.

A sum of 1,024 doubles, in ns. Each of the three figures is the median of 401 alternating samples in one process, on a busy machine.

| | SSE2 | AVX2 | AVX-512 |
|---|---|---|---|
| Any NaN | 293, 294, 363 | 190, 162, 183 | 155, 135, 149 |
| Mask | 491, 478, 518 | 286, 257, 268 | 165, 137, 152 |
| Assembly | 468, 461, 473 | 206, 172, 202 | 157, 137, 149 |
| **Assembly, unrolled four times** | 258, 259, 333 | 192, 157, 184 | 156, 133, 145 |

With AVX2, one element takes 4.1 ns instead of 3.3, and eight take 3.8 instead of 3.4.
