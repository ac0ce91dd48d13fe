# The Python package dropped parts of an array's meaning (C3, C5, C13)

**Found by** two model testers of the clients. None of these needs a fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Output and cells held heap bytes, which differed with the rank count and failed a resume | NumPy copies records field by field, and appended arrays were not masked as marks and carries are | Marks and all four appending methods share `copy_without_padding`. It also covers `longdouble`, and the omitted fields of a view | `check_padding` in `stage_program.py` |
| `scatter` put rows of 3 items into an `out` of shape (3, 2) | The ranks compared only the dtype | See below | `check_exchanged_rows` |
| `all_gather` of (1, 0) and (2, 0) gave each rank another shape | The library compares items, and these rows have none | An empty row is sent as one byte, in all four exchanges | The same |
| Masked values were summed | Only lists and tuples were searched, and the conversion discarded the class that `__array__` returned | The conversion keeps the class, and the search follows every sequence and `__array__` | `check_wrapped_masks` |
| A carry of 2400 instead of 2876 with `numpy.nditer` | Parameters that differed in memory order or dtype metadata counted as equal | Both are compared | `check_memory_order_of_parameters` |
| `MismatchError` if one rank read a `cached_property` that holds a closure | The comparison evaluated it again, and functions equal only themselves | Such functions are compared by code, defaults and cells | `check_cached_closure_of_one_rank` |
| `StepLoop(job, SUM, 0, input=data_set)` ran all steps, and a stop said "of 0 steps" | In C++, 0 selects the input's count | Python resolves the counts, and passes no input for 0 steps | `check_step_counts`, `check_step_count_of_a_stop` |
| `are_close=np.isclose` failed a state with a NaN | C skips equal elements, and Python passes whole vectors | After a failure, `are_close` is called again with the shared NaNs and infinities set to 0 | `check_non_finite_states` |
| A task that was a generator, or returned its bytes, committed an empty set | Results were ignored | No callback may return a generator or a coroutine. A task that appends nothing may return no items and no iterator | `check_unused_results` |
| `rankscan records` omitted a named field of dtype `V2` | Every `V` field counted as padding | A named one is a column of hexadecimal text. Its export has another id, so no file of 0.4.0 is reused for it | `test_every_field_type_keeps_its_extreme_values` |

**Scatter.** A receiver cannot know the root's row shape, since its `out` may be rows, one row or flat, and the library compares descriptions only for equality. A broadcast of the shape would add a call to each scatter.
So the ranks compare the rows of their outputs, and the root compares its output with its input. Outputs of different forms, such as a flat one on the root alone, now give `MismatchError`.

**Wrong guess.** Comparing the memory order was not enough. A step gets a deep copy, which keeps the order of the axes, but not a negative or zero stride. The test's broadcast array gave a wrong carry until the copy kept both.
The copy of an array subclass still loses them.

**Rejected.** Ignoring a false flag of `are_close` where the bytes are equal assumes that the flags are in memory order, and could hide a real difference. Refusing every result of a task would break `lambda index, writer: [writer.append(...) for ...]`.
Refusing a named `V` field would make stored output unreadable, since NumPy gives an unnamed field a name.

**Cost.** An appended array with padding is copied once. A record dtype's fields are inspected in each append.
