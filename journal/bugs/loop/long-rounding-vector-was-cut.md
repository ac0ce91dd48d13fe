# A rounding operator on more than 1 MiB relied on `is_element_wise`

**Symptom.** A function that adds its lower operand's last element to the first element of its result, and declares `is_element_wise`, gave another
carry and digest for 140,000 elements than for 2, in all four layouts of the test, with status 0.

**Cause.** No call applies an operator to more than 1 MiB at once, so the loop passed the flag on and the call cut the vector. A rounding operator has no
telescoping sum that would show it.

| Option | Why not |
|---|---|
| Refuse such a loop | C and Python have only functions of whole vectors, so a true flag would lose long vectors with no workaround |
| Compare a whole application with a cut one, or two scans with different cuts | A sample: no rank holds the operands of the tree's inner nodes |
| Cut at fixed offsets | The result would not depend on the layout, but would still be wrong |

**Fix.** `scan_whole_vectors` runs the canonical tree as an upward and a downward sweep. Its calls only copy: an exclusive scan of flagged chunks gives a rank the vector of the
nearest lower sender, and the rank applies the operator itself. That takes up to 2·log₂ p + 3 calls in a step instead of 2, each with the whole vector; its time has not been measured.
Built-in operators, the rounding affine map and C++ functions of one element keep the pipelined call. A Python `np.add` has the bits of the built-in sum on 1, 2, 3, 5, 7 and 13 ranks.
