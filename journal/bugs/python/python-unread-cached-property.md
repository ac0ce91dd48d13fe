# The loop evaluated a cached property that the program never read

**Found by** an independent model tester of the client interfaces.

**Symptom.** A parameter's `cached_property` divided by a field, and `fold` read it only if that field was not 0. The loop failed with `ZeroDivisionError` in four runs of five.

**Cause.** The comparison of parameters read each attribute of either value from both, in a set's order. It could evaluate the property before it had seen that the fields differ.

**Fix.** It compares the names that both values have first. An attribute whose evaluation raises counts as missing. Skipping cached properties would be wrong, because a program can assign one.

**Tests.** `test_a_cached_property_that_raises_differs_from_an_assigned_value`, and `test_cached_properties_of_unequal_parameters_are_not_evaluated`, which failed only with some hash seeds.
