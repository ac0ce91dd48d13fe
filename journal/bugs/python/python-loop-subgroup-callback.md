# A Python loop did not recover from a failed call of a subgroup in a callback

**Found by** an independent model tester of the clients.

**Symptom.** `on_start` split the communicator, and a rank was killed before a barrier of the subgroup. All ranks raised a permanent
`InvalidArgumentError`, although the same program recovers in C.

**Cause.** The binding passed a callback's exception to the loop as transient only if the loop's own communicator had seen such a failure.

**Fix.** The latest failure belongs to the thread, as in the C API. It has no cost.

**Test.** `check_killed_rank_in_a_subgroup_callback` in `tests/bindings/python/step_loop_program.py`.
