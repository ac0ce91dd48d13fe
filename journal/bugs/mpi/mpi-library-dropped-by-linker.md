# A linked Fortran program ran without the MPI library

**Found by** an independent model tester of the clients.

**Symptom.** Linked as the manual showed, a Fortran program under MPICH had no rankscan library, so the settings for agreement and timeout did nothing.

**Cause.** Debian's GCC links with `--as-needed`, and such a program names no symbol of the library, because MPICH's Fortran library calls the C functions.

**Fix.** The manual's command has `-Wl,--no-as-needed`. With it, the tester's program has its calls executed under both MPIs. No test runs the manual's command.
