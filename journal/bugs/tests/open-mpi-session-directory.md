# Concurrent Open MPI tests shared one session directory

**Found by** a model that searched the tests for shared resources after an intermittent failure of CI.

**How it showed.** Six `mpiexec.openmpi -n 1 true` were started at once, 100 times. One of the 600 failed with "A call to mkdir was unable
to create the desired directory ... File exists". No test of the project was seen to fail in this way. But a fresh build directory has no
cost data, so CTest then starts the Open MPI tests together.

**Cause.** Open MPI 4.1.4 creates `$TMPDIR/ompi.HOST.USER` at its start and removes it at its end, for all jobs of a user.

**Fix.** `get_mpi_launcher` gives each Open MPI job a `TMPDIR` of its own. `ForeignLauncher.OpenMpi` is the only test that still uses the
default.

**Cost.** None for the product.
