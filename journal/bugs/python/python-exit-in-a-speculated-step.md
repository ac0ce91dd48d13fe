# `sys.exit()` in a mispredicted fold ended the job

**Found by** an independent model tester of the client interfaces.

**Symptom.** A `fold` called `sys.exit()` for parameters that the sequential program never passes, and the job ended with status 1.

**Cause.** Every `SystemExit` counted as an interrupt, because a signal handler can raise one inside any function.

**Fix.** If the program has no Python signal handler, either at the loop's start or at the exception, a step's `SystemExit` is treated like its other exceptions. If it is the loop's failure, that rank raises it again.
Calling `fold` a second time would tell the two sources apart in all programs, but would delay a handler's exit for as long as `fold` blocks.

**With a handler,** `SystemExit` still ended the loop in a speculated step. The loop now [looks for the handler in the traceback](python-exceptions-of-signal-handlers.md). The old rule remains only if a handler
is not written in Python, because that leaves no frame.

**Tests.** `check_exit_in_fold` and `check_exit_in_fold_with_signal_handler` in `rank_program.py`.
