# A program's `signal.py` failed every Python step loop

**Found by** an independent model tester of [the handling of `sys.exit()`](python-exit-in-a-speculated-step.md).

**Symptom.** With a module `signal.py` beside the program, `StepLoop.run` failed.

**Cause.** The search for signal handlers imported `signal`, and got the program's module.

**Fix.** It imports the built-in `_signal`, which no file can shadow.

**Test.** `check_shadowed_signal_module` in `rank_program.py`.
