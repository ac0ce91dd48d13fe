# GCC 12.2 took value bytes for padding

**Found by** an independent model tester of the client interfaces.

**Symptom.** With default options and no fault, a step loop returned 25 instead of 2,000, and an all-reduce 5 or 10 instead of 20. The element had an array of eight padded structures, and then further padding.

**Cause.** `__builtin_clear_padding` clears an array above 64 bytes with a loop. GCC 12.2 then clears later padding at wrong offsets. The value mask lacked bytes of a field, so the library took an
element for the identity and skipped it.

**Fix.** The builtin gets a union that holds the element, for which GCC emits no loop. I compared both forms with field-wise masks on 750 random types with arrays, bit fields and unions. The plain form was wrong
for 257. The union form differed for 14; in those that I inspected, it only kept the unused bits of a union of bit fields, which loses no value.

**Cost.** The code has one store for each gap. The worst case compiled in 2.3 s at 64 KiB and in 19 s at 512 KiB, so the padding of an element above 64 KiB now counts as part of its value. For an affected type, the
checksum of an initial carry can change.

**Test.** `Padding.IsFoundAfterAnArrayOfPaddedStructures`.

## The limit of 64 KiB refused a valid loop

An independent model tester of that fix ran a correct `is_in_place` loop with a padded element of 65,552 bytes, and its check failed on the padding. The limit is now 1 MiB, which covers every element.
An element of that size with 65,536 gaps takes 34 s to compile at `-O2` on a loaded machine. `Padding.IsFoundInAnElementAbove64KiB` shows it.
