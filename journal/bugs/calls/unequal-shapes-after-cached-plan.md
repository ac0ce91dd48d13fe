# A cached plan hid unequal shapes and dtypes

**Found by** an independent model reviewer, through the Python package.

**Symptom.** After one all-reduce, rank 1 passed the transposed array, or `float64` instead of `int64` with an operator of the same
name. The call succeeded with mixed-up elements instead of raising `MismatchError`.

**Cause.** The plan cache tested its latest entry with a hand-written copy of the signature comparison, to save hashing the
operator's name. `Call::data_description` was later added to the signature, and not to the copy. The ranks thus exchanged the hash of
the previous call.

**Fix.** The copy is deleted, and the lookup compares real signatures. Adding the field to the copy would have left the same
trap for the next field. The cost is one hash of a short string in each call; it was not timed by itself.

**Other keys.** I suspected call groups, but they hash each member's whole signature; the test covers them. The plan's
`SelectiveCombiner` compares the function, context and identity, and checks idempotence again in each call. The MPI library's operand
storage is keyed by an attribute that ends with its datatype. Its cache of routes was [deleted](../mpi/mpi-route-divergence.md).

**Test.** `Errors.ADataDescriptionMismatchIsFoundAfterAnOtherwiseEqualCall` fails in all five layouts without the fix.
