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

Both checks guessed from an array's bases what its padding holds, which cannot work if NumPy has dropped the dtype. They are removed: a call now writes no padding of records at all. The binding passes `Call::output_mask`,
and the library copies only the fields' bytes. Views of fields therefore work instead of being refused.

My first version (ac92976) avoided that member: the library wrote a staging array, and the binding copied the fields in `wait()`. An independent model tester found four regressions in it within 20 minutes.
The library's overlap checks saw only the staging array, so the binding had to repeat them, which took 70 s for 16,000 requests, refused a free input and accepted a partial overlap. And `recover()`
completed a request without that copy, so a later call sent old values. I also rejected saving and restoring the padding, because the program may change the other fields while a request is incomplete.

Padded records in an output that the caller supplies are now copied byte by byte. The tests are `check_field_view_of_unstructured_array` and `check_field_view_of_request`.
