# Blocked data ports were reported as an interrupt

**Found by** a model that repeated the tests under load after an intermittent failure of CI.

**How it showed.** `mpi.openmpi.blocked_data_ports` failed in 1 of 8 runs on overloaded cores. The calls were forwarded, as they should be,
but the cause was "rank 1 was interrupted" instead of the advice about the firewall.

**Cause.** Each rank starts its own connect timeout. The first to expire interrupts the barrier on all ranks. A rank whose own timeout had
not yet expired took that for another failure.

**Fix.** `kInterrupted` counts as the timeout, which is its only source in `MPI_Init`.

**Cost.** None.

**Test.** `mpi.*.late_deadline` delays rank 0, and fails without the fix.
