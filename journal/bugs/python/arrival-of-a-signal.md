# A loop misjudged where an exception came from (a case of C13, and two known issues)

**Found by** model testers of the clients.

| Symptom in a mispredicted step | Cause | Fix |
|---|---|---|
| The exception of a handler that is not written in Python, or that assigns to both its parameters, was discarded | [The traceback](python-exceptions-of-signal-handlers.md) does not show that a signal caused the call | `SignalMonitor` records the signal's arrival |
| `sys.exit()` ended the job if the loop ran in the `except` clause for a handler's exception | The search followed `__context__` out of the loop | It stops at the exception that was being handled when the loop began |
| A `BaseException` such as `asyncio.CancelledError` ended the loop, also from the operator | All but `SystemExit` counted as interrupts | All but `KeyboardInterrupt` follow the rule of `SystemExit` |

During a loop on the main thread, `SignalMonitor` puts a function that sets a flag in front of the interpreter's C handler. Each callback first runs pending handlers and clears the flag. If the flag is set at an exception,
a handler's code in the traceback suffices, or the existence of a native handler. The earlier rules remain for handlers that are installed during the loop.

**Rejected.** `signal.set_wakeup_fd` belongs to asyncio, and would need a system call in each callback. Wrapping the Python handlers would change `signal.getsignal`.

**Left.** With a native handler, a signal that arrives in the very call that raises a mispredicted exception ends the loop with that exception.

**Cost.** A true `BaseException` of the operator is now `OperatorFailedError` on all ranks.

**Tests.** `check_base_exception_of_step`, and three former known issues: `check_exception_of_native_signal_handler`, `check_exit_of_handler_that_assigns_its_parameters` and `check_exit_of_step_within_except_clause`.
