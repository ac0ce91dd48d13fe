# The agent under a foreign launcher is an executable

## The problem

Under `mpirun`, `srun` or `torchrun`, the first rank of a host forked the agent without `exec`. A rank with 1 GiB of heap
that freed it after `connect()` left the agent holding all of it. The child also allocated after a fork in a process that
may have other threads, which POSIX does not allow.

## Options

Only the last was built; the others were rejected for the reasons given.

| Option | Verdict |
|---|---|
| Unmap the application's memory in the child | It cannot tell the heap that the C library still needs, and the locks of other threads stay held |
| Execute `/proc/self/exe` again, and take over in a library constructor | It fails where the library is loaded by `dlopen`, as in Python |
| Embed the executable in the library, and run it from a `memfd` | `vm.memfd_noexec` and security policies refuse it |
| Execute the `rankscan` command | It is often not in the `PATH` of a batch job, and may be of another version |
| `posix_spawn` a `rankscan-agent` beside the library | Chosen |

The price is one more file for users who copy the library by hand; a missing one is an error that names its path. The
library finds its own directory in `/proc/self/maps`, because `dladdr` returns a relative path after a relative
`LD_LIBRARY_PATH`. The key goes through a socket pair, and not through arguments or the environment. `LD_PRELOAD` is
removed, so that the agent does not load the MPI interposer and with it MPI.
