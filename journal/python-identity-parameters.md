# `fold` got an unequal copy of a parameter that is compared by identity

**Found by** an independent model tester of the client interfaces.

**Symptom.** `get_parameters` returned one of two constants of a `@dataclass(eq=False)`, and `fold` used it as a dictionary key. Without any fault, the loop returned 30,000 instead of 30,990.

**Cause.** The loop keeps a deep copy, because the next call may overwrite the value. Its guard compared the copy's fields, whereas the dictionary compares identities.

**Fix.** If the copy has such objects, the loop keeps the originals too. `fold` and `apply` get each original that still equals its copy.

**Rejected.** Refusing these classes would break valid programs, since `eq=False` is usual for a dataclass of arrays. Sharing frozen ones misses the others, and a frozen one's array can still be overwritten.

**Cost.** For such parameters only, one more comparison before each `fold` and `apply`, and the memory of the originals.

**Limit.** An independent model tester of this fix used two constants with equal fields. The loop takes them for equal, so `fold` can get the other one. That breaks the manual's rule to treat equal parameters alike, which now
names this case. A lookup with `[]` used to raise `KeyError` for the copy, and now gives a wrong result. Comparing identities would make every new instance a misprediction, and fail valid programs.

**Test.** `check_identity_parameters` in `rank_program.py`.

## Dictionaries in another order
The same tester built a dictionary from a set, so its order differed between ranks, and the loop failed with `MismatchError`. Ignoring the order would give a wrong result to a `fold` that iterates over the dictionary.
Parameters must be equal on all ranks, and the manual now says that this includes the order.
