# Padded records inside a payload field were refused as an output

**Found by** an independent model tester of [the check of nested views](python-multi-field-view.md).

**Symptom.** `arena["payload"].view(order_dtype)` was refused as "a view that omits fields".

**Cause.** The records' padding lies in the field `payload`, which the check took for an omitted field.

**Fix.** In a larger record, the check skips each unstructured field that can hold a whole item of the view. A selection of fields keeps its item size, so a field that it omits is smaller than that.

**Later.** [That check was removed](python-multi-field-view.md#the-cause), because calls no longer write padding.

**Test.** `check_records_in_payload_field` in `rank_program.py`.
