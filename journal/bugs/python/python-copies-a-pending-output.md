# A Python call read a strided view of an incomplete request's output

**Found by** an independent model tester of [the check of chained requests](../calls/request-reads-a-pending-output.md).

**Symptom.** An all-reduce of `pending_output[::2]` succeeded with the buffer's old contents.

**Cause.** The binding copies a non-contiguous array, so the library checked the copy's address.

**Fix.** The binding compares such an array with the outputs of its incomplete calls: first the address ranges, then with `numpy.shares_memory`. The ranges alone would refuse a view that skips the output.

**Cost and limit.** A call with a non-contiguous input visits every incomplete request. A copy that the program makes, or a list of views, is not recognised; the manual forbids those reads.

**Test.** `check_strided_view_of_pending_output` in `rank_program.py`.
