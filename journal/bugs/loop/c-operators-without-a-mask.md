# C operators without a value mask disabled two restart checks

**Found by** an independent model tester of the clients.

**Symptom.** Daily C loops used `RANKSCAN_SUM`, and a rank was killed in `on_finish`. Its new process called the next day's loop, which the manual forbids and promises to detect.
That rank got the previous day's carry, and the others' next loop delivered 700 instead of 600. A restarted subgroup that repeated a loop gave 700 instead of 800. With a mask of ones, both were refused.

**Cause.** Without a mask, the binding reported unknown padding, so the loop did not trust a hash of `fold`'s result or of the carry. No built-in operator has a mask.

**Fix.** All bytes of an operator without a mask are part of the value, as the manual says for the other comparisons. The tester suggested trusting only the built-in operators.
That would leave the check off for a user's operator without padding, for which nobody sets a mask.

**Cost.** A C program whose elements have uninitialised padding and no mask can now be refused after a restart in `on_finish`, or in a retry of a subgroup's loop. It needs a mask.
An independent model tester of the bindings ran such a program, and got only "this restarted rank has omitted step loop 1". That error now names the padding and the mask,
as do those of a restarted rank that cannot tell its loop, of a resume with another initial carry, and of the check of `is_in_place`.

**Tests.** `c_api.omitted_loop_builtin` and `c_api.omitted_loop_user`.
