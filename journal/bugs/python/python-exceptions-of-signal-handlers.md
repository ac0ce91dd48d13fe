# A step loop discarded a signal handler's exception

**Found by** an independent model tester of the client interfaces.

**Symptom.** A watchdog's handler raised `TimeoutError`. Of 500 loops, 72 succeeded with the right result, and 121 failed with `MismatchError`.

**Cause.** Python raises it in whatever function runs. The loop discards the exceptions of speculated steps, and could not tell this one from the function's own.

**Fix.** The package searches the traceback for a handler's call, and then treats the exception like `KeyboardInterrupt`. Such a frame has its own caller as the argument after an integer, or the code of an
installed handler, since a handler may delete its parameters. Wrapping the program's handlers instead would change what `signal.getsignal` returns.

**First attempt.** With only that search, 97 of 500 loops under a random timer still succeeded. `str()` runs pending handlers, so the exception arose while the loop formatted a mispredicted step's own. After that was fixed,
1 of 1,200 failed with "cannot be converted to an array", because pybind11's conversion clears any exception. Now the handler's rank raises it in 1,500 of 1,500 loops, and the others raise `OperatorFailedError`.
The comparison of parameters also catches exceptions, and now passes on a handler's.

**Cost.** The handler's rank raises the exception itself instead of `OperatorFailedError`, also in a plain call's operator. As after Ctrl-C, an interrupted `get_parameters` or operator is called once more.
A function that is installed as a handler, and that a mispredicted step also calls with an integer or a frame, can end the loop with its exception.

**Tests.** `check_exception_of_signal_handler`, `check_signal_while_*` and `test_the_comparison_of_parameters_raises_the_exception_of_a_signal_handler`.

## Three defects of the search

**Found by** an independent model tester of the bindings.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mispredicted step's own exception ended the loop, without a signal | The step called the handler, or its decorator's wrapper, without arguments | The code object counts only if a parameter is deleted, an integer or a frame | `check_exception_of_step_with_code_of_signal_handler` |
| `except Terminated: sys.exit(143)` in a mispredicted step was discarded | Only the last exception was searched | For `SystemExit`, the search follows `__cause__` and `__context__` | `check_exit_after_exception_of_signal_handler` |
| `AttributeError` instead of the step's exception, or a lost exit | The locals of `eval` were a NumPy record, which has no `get` | Only the frames of functions are inspected | `check_frame_whose_locals_are_no_dictionary` |

**Rejected.** Following the chain of every exception would end a loop that runs inside the `except` clause for a handler's exception, at its first mispredicted exception. So a step that replaces a handler's exception
with another `Exception` owns the new one. Reverting the search would discard a watchdog's exception again.

The same tester noted that the test accepted any message on the other ranks. They got only "the rank was interrupted", which now continues with the exception's type and text.
Requiring that error in every loop failed 1 of about 200 runs of these tests on a loaded machine: as after Ctrl-C, a rank that becomes idle with a pending interrupt aborts its call, and the others raise `CallInterruptedError`.
Preventing that would make Ctrl-C wait for a blocked rank, so the test accepts that one error, and requires the text in at least one of 12 loops.
`check_exit_of_native_signal_handler` covers a handler that leaves no frame.

**Open then, and [fixed later](arrival-of-a-signal.md).** An `Exception` of such a handler still counts as the interrupted function's, so a mispredicted step discards it. No fix was built: without a frame, only ending the loop on every exception would catch it.
`test_known_issue_exception_of_native_signal_handler` shows it.

## Two exits whose origin was misjudged

Both were [fixed later](arrival-of-a-signal.md).

An independent model tester of those corrections found both. No fix was tried, because each earlier change to this search traded one case for another. `test_known_issue_origin_of_an_exit` shows them.

- A handler assigns strings to both of its parameters, and calls `sys.exit` within a mispredicted step. Its frame then looks like a direct call of the same function, so the exit is discarded. Before the search, it ended the job.
- A loop runs within the `except` clause for a handler's exception. A mispredicted step's `sys.exit` has that exception as its context, and so ends the job, as it did before.
