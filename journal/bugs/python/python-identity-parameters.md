# `fold` got an unequal copy of a parameter that is compared by identity

**Found by** an independent model tester of the client interfaces.

**Symptom.** `get_parameters` returned one of two constants of a `@dataclass(eq=False)`, and `fold` used it as a dictionary key. Without any fault, the loop returned 30,000 instead of 30,990.

**Cause.** The loop keeps a deep copy, because the next call may overwrite the value. Its guard compared the copy's fields, whereas the dictionary compares identities.

**Fix.** If the copy has such objects, the loop keeps the originals too, and gives them to `fold` and `apply`. If they have been overwritten, it calls `get_parameters` again with the same arguments.

**Rejected.** Refusing these classes would break valid programs, since `eq=False` is usual for a dataclass of arrays. Sharing frozen ones misses the others, and a frozen one's array can still be overwritten.

**Cost.** For such parameters only, one more comparison before each `fold` and `apply`, and the memory of the originals.

**Test.** `check_identity_parameters` in `rank_program.py`.

## Two constants with equal fields

**Found by** an independent model tester of the first fix.

**Symptom.** The loop took two such constants for equal, so `fold` got the other one. A lookup with `[]` had raised `KeyError` for the copy, and now gave a wrong result.

**Fix.** The loop calls `get_parameters` twice. An object that both calls return is a constant, and is compared by identity as well. A new one cannot be in a table of the program, so its fields suffice.
If two values differ only in their constants, both calls are repeated for each value, because a cache may have replaced an entry.

| Option, none of them built | Why not |
|---|---|
| Compare all identities | Every new instance would be a misprediction, and fail the check before `apply` |
| Reference counts or weak references | They depend on what `fold` and `apply` retain, so ranks could disagree |
| Refuse two constants with equal fields | A table of terms for each step has them |

**Wrong guess.** I kept the first fix's test of whether an original is intact. It missed a reused list that holds the other constant, and an overwritten object behind a hand-written `__eq__`.

**Measurement.** 600 generated loops on 4 ranks used constants, new instances, caches, and overwritten objects, in eight kinds of container. 115 were wrong before, and none is wrong or fails now.

**Cost.** With new instances, a step of an otherwise empty loop took 180 to 274 µs instead of 89 to 136 µs, in three alternating runs on a busy machine; with constants, 104 to 121 instead of 87 to 121 µs.
Each such value keeps a copy of its carry. A cache whose key is finer than the fields now causes mispredictions.

**Tests.** `check_constants_with_equal_fields` and `check_overwritten_object_behind_own_equality`. `check_new_and_cached_identity_parameters` guards the valid programs.

## Three defects of the second fix

**Found by** an independent model tester of the bindings.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A total of 12000 instead of 1168200, for a constant whose `__deepcopy__` returns itself, inside a tuple | `deepcopy` shares that tuple, and the comparison does not visit a shared object's contents | A shared dataclass or container makes the value an `IdentityCopy`, and an object that no comparison visits is a constant | `check_constants_in_shared_objects` |
| `MismatchError` within 7 s, with a cache whose entries expire after 1 s | An entry expired between the four repeated calls, on one rank | Two objects differ only if they do so in three attempts | `check_expiring_identity_parameters` |
| "get_parameters must be pure", for a constant whose cached property is a closure | The copy evaluated the property to another closure | That check compares only contents and fields | `check_constants_with_cached_closure` |

**Rejected, and not built.** Visiting the contents of shared objects would read a large table in each step, which its `__deepcopy__` exists to avoid. Interleaved calls would evict each other's entry from a cache of one.
Giving `fold` the copy instead of the error would let it miss the constant in a dictionary.

**Cost.** Two constants with equal fields take 12 further calls of `get_parameters` instead of 4. A cache that replaces one entry in each of the three attempts can still cause `MismatchError`.

## A third tester's finds

An independent model tester of those corrections found no wrong result, and two needless failures.

- A shared object whose `__getattr__` raises `KeyError` failed step 0, because the test for a dataclass asked the instance. It now asks the type. Test: `shared_object_with_own_getattr`.
- **[Fixed later](arrays-lost-their-meaning.md).** Cached dataclasses have a `cached_property` that returns a closure, and only one rank reads it. The loop fails with `MismatchError`, which 573733a did not. Probably that rank's comparison evaluates the property
  to a second closure. No fix was tried; skipping such a property would hide one that the program has assigned. Test: `test_known_issue_cached_closure_of_one_rank`.
