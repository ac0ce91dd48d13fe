# A call overwrote the fields outside a NumPy view

**Found by** an independent model tester of the client interfaces.

**Symptom.** `broadcast(books[["price", "fee"]], 0)` replaced every rank's `position` with the root's.

**Cause.** Such a view is C-contiguous, and has the other fields as padding. A call writes whole items.

**Fix.** An output is refused if an array that it views has fields in its padding. Refusing all padding would refuse aligned structures.

**Limit.** If the records are themselves a view of an unstructured array, NumPy keeps no reference to their dtype, and the view looks like a padded structure.

**Test.** `check_lossy_arguments` in `rank_program.py`.

## Nested records

An independent model tester of that fix passed `accounts["books"][0][["price", "fee"]]`, which was accepted because its base has another item size. The check now maps each padding byte to its offset in the base's item,
and follows the base of a record scalar. `check_nested_field_views` shows it.

## The cause

Both checks guessed from an array's bases what its padding holds, which cannot work if NumPy has dropped the dtype. They are removed: a call now writes no padding of records at all. The library writes a
staging array, and the binding copies the fields' bytes after success. Views of fields therefore work instead of being refused.

The library cannot compare later inputs with such an output, since it knows only the staging array. While a staged request is incomplete, the binding copies every source, and so subjects it to the check
that non-contiguous inputs already had. I rejected saving and restoring the padding: any call of the communicator can complete a request, and the program may change the other fields meanwhile.

The cost is an allocation and two copies for each output of padded records that the caller supplies; not measured. The tests are `check_field_view_of_unstructured_array` and `check_field_view_of_request`.
