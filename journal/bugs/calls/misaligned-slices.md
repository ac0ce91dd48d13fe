# Misaligned operands in slices

**Found by** an independent model tester of the step loop.

**Symptom.** An element-wise operator with `_mm_load_si128` got SIGSEGV in a fault-free scan of 8,003 integers on 4 hosts. The manual
promises operands that are aligned to 64 bytes. Step loops with vectors above 1 MiB make such calls too.

**Cause.** The sliced tree divides a vector among the endpoints by element count, so a slice can begin anywhere. Only the slices
between lanes were rounded to 64 bytes.

**Options.** Rounding the slices removes the cause, but the largest slice then grows by up to 63 elements, and the planner's memory
limits, its cost model and the verifier each derive that size for themselves. I did not build it. Copying all three operands
costs three copies of every slice. All three have the same offset, though, so it is enough to gather the elements before the
first aligned address, and apply the operator to the rest where it lies. The executor does that for every operator that is not built
in. I read the other ten calls of `apply`: they use whole slots, aligned tiles or their own aligned copies.

**Cost.** One more invocation of the operator's function for a misaligned slice, on at most 63 elements (more for an element alignment
above 64). Not timed.

**Test.** `Alignment.OperandsOfSlicesAreAligned` fails on 4 hosts without the fix.
