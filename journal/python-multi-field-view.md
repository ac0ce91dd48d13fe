# A call overwrote the fields outside a NumPy view

**Found by** an independent model tester of the client interfaces.

**Symptom.** `broadcast(books[["price", "fee"]], 0)` replaced every rank's `position` with the root's.

**Cause.** Such a view is C-contiguous, and has the other fields as padding. A call writes whole items.

**Fix.** An output is refused if an array that it views has fields in its padding. Refusing all padding would refuse aligned structures.

**Limit.** If the records are themselves a view of an unstructured array, NumPy keeps no reference to their dtype, and the view looks like a padded structure.

**Test.** `check_lossy_arguments` in `rank_program.py`.
