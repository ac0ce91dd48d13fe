# A Python loop accepted a mispredicted step whose parameters differed outside their fields

**Found by** an independent model tester of the clients.

**Symptom.** The parameters were a subclass of a dataclass, or a dataclass with an `InitVar`, each with a correct `__eq__`. The loop succeeded with the carry
59,400 instead of 34,998.

**Cause.** The loop compares dataclasses field by field, because the generated `__eq__` fails on arrays and equates 0.0 and -0.0. That ignored all other
attributes. Subclasses of numbers, strings, containers and arrays had the same gap.

**First fix.** The loop also compared the entries of `__dict__` and `__slots__`, without those named like a cached property, which only the copy that `fold` has read would have.
I rejected calling a hand-written `__eq__`, since it would miss a dataclass that keeps the generated one. A new tester broke this within ten minutes. A field that overrides a base class's
cached property was no longer compared, which the released version got right. A derived `functools.partial`, or a reference back to the owner, failed a healthy loop. And two classes, passed
as values, or the contents of a dataclass that is also a `set`, still compared equal.

**Fix.** Every attribute that either value has is read from both, which evaluates a cached property. One that is no field and has no `__eq__` is compared by the state that `copy.deepcopy`
uses, and cycles end the recursion. A hand-written `__eq__` must agree as well. The fill value of a masked array and the factory of a `defaultdict` count too.

The same tester found that both attempts inspected a value's class in every comparison, so that 30,000 named tuples timed out. That is now done once for each class.

A third tester found that bound methods and containers of arrays still failed as derived attributes, and that twelve objects which refer to each other took factorial time. Such an attribute is now compared
by its state whenever `==` does not say yes, and each pair of objects is visited once.

**Cost.** A derived attribute that is a new function in each call, such as a lambda, makes all parameters differ, so such a loop cannot speculate. No time was measured.

**Tests.** `test_attributes_of_parameters_are_compared` and `test_cached_properties_of_parameters_are_ignored`.
