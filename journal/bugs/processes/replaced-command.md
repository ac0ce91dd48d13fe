# Replacing the installed command failed a running replay

## How it showed
An independent model tester of the operator's tools replaced `rankscan` with another release during a replay, and then killed one rank.
All hosts exited with 2, which the deployment recipes do not restart. With the file removed, they exited with 126.

## Cause and fix
The launcher read the path of `/proc/self/exe` once, and executed that path for each restart and takeover. It now executes the link itself, which
names the running file even after its removal. The path remains `argv[0]`. The kernel would call such a process `exe`, so a worker sets its own name.
The fix has no other cost. `rankscan run` still executes the user's program by its path, as a shell does.

## Test
`ReplayFaults.RestartsARankAfterTheInstalledCommandWasReplaced` fails without the fix.

## That fix failed under Valgrind
An independent model tester of it ran `valgrind rankscan replay`, and every rank failed at its start. Valgrind emulates `readlink` and `open` of
`/proc/self/exe`, but `execve` of it starts Valgrind's own tool. The launcher now opens the link, and executes that descriptor's entry in `/proc`.
This costs one descriptor. `ReplayExecutable.StartsItsRanksUnderValgrind` fails without it.

## With the /proc of an outer namespace
An independent model tester of these fixes ran `rankscan bench` under `unshare --pid --fork`. The descriptor's path was built from `getpid()`, so it named another
process, whose descriptor the ranks executed. It now comes from `/proc/self`. `BenchExecutable.StartsItsRanksWithTheProcOfAnOuterNamespace` fails without that.
