# A Python loop accepted a mispredicted step whose parameters differed outside their fields

**Found by** an independent model tester of the clients.

**Symptom.** The parameters were a subclass of a dataclass, or a dataclass with an `InitVar`, each with a correct `__eq__`. The loop succeeded with the carry
59,400 instead of 34,998.

**Cause.** The loop compares dataclasses field by field, because the generated `__eq__` fails on arrays and equates 0.0 and -0.0. That ignored all other
attributes. Subclasses of numbers, strings, containers and arrays had the same gap.

**Fix.** For all of these the loop also compares the entries of `__dict__` and `__slots__`. Cached properties are left out, since only the copy that `fold`
has read would have them. Calling a user-defined `__eq__` was the other option. It would miss a dataclass that sets an attribute in `__post_init__` and keeps
the generated method, and nothing reliable tells the two kinds of method apart.

**Cost.** An attribute without `__eq__`, or one that refers back to its owner, now matters as it would in a field. No time was measured.

**Tests.** `test_attributes_of_parameters_are_compared` and `test_cached_properties_of_parameters_are_ignored`.
