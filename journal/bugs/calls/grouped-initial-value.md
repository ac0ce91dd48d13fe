# A grouped scan read its initial value twice

**Found by** an independent model tester of the core.

**Symptom.** A later all-reduce wrote the buffer of an incomplete grouped scan's initial value. The scan succeeded with the prefixes 21, 101 and 102, instead of 100, 101 and 102.

**Cause.** Rank 0's prefix was copied from that buffer at the wait. Other calls read it before they finish, and so before any later call writes an output.

**Fix.** The group keeps its copy from the start. That costs one copy of at most 16 KiB on rank 0.

**Test.** `GroupedInitialValue.IsThatOfTheStartOnAllRanks`.
