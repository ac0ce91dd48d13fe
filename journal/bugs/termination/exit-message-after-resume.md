# "rank 1865 exited with status 0" after a result: not reproduced

One `--resume` [on real machines](../../decisions/slow-hosts-on-machines.md) printed this line. All launchers exited with 0.

The attempt: 16 launchers with 256 ranks and local output directories, on three cores, resumed a finished replay again and again. The line appeared in none
of 52 runs with the present code, and in none of 38 with commit 573733a. The text is the reason that a launcher records for any
successful exit, and a rank that still waits for an epoch then gets it as its error. Whether that is what happened is a guess. There is no test, because
nothing shows the symptom.
