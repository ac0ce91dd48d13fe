# A step loop discards a signal handler's exception (open)

**Found by** an independent model tester of the client interfaces.

**Symptom.** A watchdog's handler raised `TimeoutError`. Of 500 loops, 72 succeeded with the right result, and 121 failed with `MismatchError`.

**Cause.** Python raises it in whatever function runs. The loop discards the exceptions of speculated steps, and cannot tell this one from the function's own.

**Not fixed,** and no fix was built. Wrapping the program's handlers would change what `signal.getsignal` returns. Searching the traceback for a handler's code is left to try; it would also settle
[`sys.exit()` in a speculated step](python-exit-in-a-speculated-step.md).

**Test.** `test_known_issue_exception_of_signal_handler`.
