# A failed verification named only the step

**Symptom.** The message listed four options and no rank or element. The check that it replaced had named both.

| Option | Why not |
|---|---|
| A second sum, weighted by the lane | It names one lane, and nothing if all ranks have the same mistake, which is the usual case. It costs time in every step |
| Test the functions on an older carry | `apply` would get arguments that the program never produces |
| Run the step rank after rank at once | The carry before the step is gone when the sum arrives |

**Fix.** The loop calls `on_start` and repeats the steps since its latest snapshot, in a context without a store. One scan then gives each rank its state, and the rank tests each option on its own operands.
If that scan throws, the ranks do so one after another; a first version gave up there.
A loop that succeeds pays nothing. In 990 failures of generated programs, 981 errors named a rank and an element. For `is_in_place` and `is_element_wise`, all 810 named the rank that had the defect. A defect of the operator
can first show on another rank's operands. The others kept the general message, for example because a batch had grouped the operands differently.
