# A lack of memory for a predicted carry failed the loop (L9, and a case of C13)

**Found by** two model testers, in C++ and in Python.

**Symptom.** `get_parameters` sized a vector from the carry. For a stale carry the length wrapped around, and the loop failed with `kResourceExhausted`, although the sequential program throws nothing.

**Cause.** Leaders act on the exceptions of `get_parameters` and the operator without a message, because all have the same ones. A lack of memory can be one rank's, so it [was made fatal](../python/python-loop-local-events.md).

| Option | Result |
|---|---|
| Discard it like other exceptions | That was the earlier bug: the leaders diverge, and `apply` gets wrong states |
| Discard it only for an impossible size | `std::bad_alloc` has no size, and hosts have different limits |
| Agree on it in each batch | It costs the fault-free path |
| Request a recovery, and continue without predictions (chosen) | It needs no message until it happens |

**Fix.** Such an exception becomes a `ResourceError`, and with a window above 1 a `RecoveryRequest`. After each recovery the ranks agree whether any has had one, which includes restarted ranks. They then use a window of 1. If the exception recurs there, its arguments are true, and the loop fails as before.

**Cost.** One short call in each attempt after a recovery. An affected loop stays in lockstep until it ends. A true lack of memory is reported after one recovery, which repeats the steps since the last snapshot.

**Test.** `check_lack_of_memory_on_one_rank`. Its first case asserted the failure. It now requires the right carry and states, and a new case requires the failure for a true carry.
