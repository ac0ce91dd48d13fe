# Independent check of one process for each start

An independent model tester ran about 45 scripts around a program that prints an all-reduce of its input.

| Tried | Result |
|---|---|
| Two programs in a script, `timeout`, and `env -i`, under `rankscan run`, Open MPI and MPICH | The second process and the lost environment are refused; the wrapper works |
| `env -i` with a detached program | [Jobs of one rank](detached-program-without-environment.md). Fixed under `rankscan run` |
| `env -i` in a new PID namespace; two programs in such namespaces under `mpiexec` | Not noticed, as the manual says |
| Python's `multiprocessing` with fork, spawn and forkserver, before and after `connect()`; one-rank programs from a script or a pool | They work. A rank's subprocess that connects is refused |
| A killed rank 0 that had read a pipe, a here-string or a file | The job fails for the first two, and has the right total for the file |
| `/dev/shm` read-only, or with 5 inodes for 8 successive jobs | A wrapped rank gets a clear error, and an unwrapped one works; stale claims are removed |
| A completed two-host job, again | Refused, unless forced. The recipes in `examples/deploy` run the replay, which is exempt; they were read, not run |

Claims of an ended PID namespace stay in a shared `/dev/shm` until a later namespace gets the same inode number. They are empty files.

## What still mixes runs
The earlier list had no tests, and one expected-to-fail test had been deleted although its behaviour remained. It is back.

| Case | Options considered | Test |
|---|---|---|
| `DAY=1 p \|\| DAY=2 p` | Comparing the variables that a script has changed would refuse every wrapper that sets a GPU or a host's path. Counting the processes that load the library misses a failure before the load, and infers a position again | `KnownIssueRankProgram` |
| Two simultaneous jobs with one key, rendezvous and command | Refusing a replacement while its predecessor answers does not help when the wrong host arrives first | `KnownIssueCommandIdentity` |
| Hidden ancestors | A claim named by the launcher's job would need an identifier that never repeats, and a container has its own `/dev/shm` | `KnownIssueForeignRankProgram` |
| A script that sets `RANK` itself | A claim named by the parent would refuse the second job of any shell or test harness | None |
