# The Python step loop took an event of one rank for one of all ranks

An independent model tester of the clients found both bugs.

## A partial carry after another rank's exit
**Symptom.** A loop ran in a daemon thread, and the main thread of one rank ended. On all ranks `run` returned 175,800 instead of 600,000, with
`is_stopped` set, although no rank had passed `is_stop_requested`. The job's status was 0.

**Cause.** The binding ends such a loop by a stop request, and also counted that rank as one that expects a stop. So did a `KeyboardInterrupt`, and the
test of it accepted the partial result on the other ranks.

**Fix.** Only `is_stop_requested` counts. The other ranks raise `CallInterruptedError`. **Test:** `check_exit_during_a_daemon_loop`.

## A `MemoryError` in a speculated step
**Symptom.** After a failed allocation on one rank, in `get_parameters` or the operator, other ranks got wrong states in `apply`, and the loop
ended with `MismatchError`.

**Cause.** Every Python exception became a `std::runtime_error`. The loop discards those in speculated steps, because all leaders have the same one.

**Fix.** `MemoryError` becomes a `std::bad_alloc`, which fails the loop at once, as in C++. **Test:** `check_lack_of_memory_on_one_rank`.

A `KeyboardInterrupt` inside an `Operator` had the same effect. The loop now repeats that application, as it did for `get_parameters`, and the interrupt
takes effect at the next `fold` or `apply`. **Test:** `check_interrupt_in_the_operator`.

**Left.** A C callback that fails on one rank only is not pure, and counts as repeatable. The loop then fails on
all ranks, but can name a mismatch as the cause. It [stores nothing](../loop/loop-stale-parameters.md) from the steps on which the leaders disagree.

Neither fix has a cost.
