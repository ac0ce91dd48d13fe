# Stages in C and Python lost requests, interrupts and disk errors (C4, C6, C12)

**Found by** two model testers of the clients. The last row was one tester's lead from reading the code.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A drain during a stage in `on_finish` failed the job | The stage throws `RecoveryRequest`, which both bindings turned into a permanent error | The program sees a timeout. If its callback passes that on, the binding throws the original request. Tasks share this path | `check_disk_error_in_a_callback`, `c_api.task_disk_error` |
| One host's full disk in a task failed the job | Only a `std::system_error` moves the work | `OSError` keeps its `errno`. For a C task, `errno` is read when it returns a message | The same, and `check_disk_error` |
| Ctrl-C on a leader was ignored until all tasks had run | A leader sleeps between rounds and enters each last, so `on_idle` never ran, in any language | Each round of a stage calls `on_idle` | `check_interrupt`, `c_api.stage_interrupt` |
| A task that held the GIL got its rank killed as hung | `on_idle` waited for the GIL inside a call | The stage runs on its own thread, and the calling thread only runs signal handlers | `check_task_that_holds_the_gil` |
| A read of an unreachable cell ignored Ctrl-C and its task's end until the recover timeout | The bindings' readers had no stop token | They wait in intervals of 20 ms, and check the thread's task and the signals | `check_interrupted_read`, `c_api.interrupted_read` |

The tests cause the `RecoveryRequest` by a disk error, which needs no second launcher. The tester's script, with SIGTERM to one of three launchers, passes too once its loops have an identity,
which a restart in `on_finish` [now needs](../../decisions/unknown-positions.md) in every language.

**Rejected.** Taking the GIL only if a signal is pending would still block under a periodic timer. A new C function to report an `errno` would leave existing programs failing.
A stale `errno` can cost one host its ranks; the task then fails on another.

**Also.** `rankscan_get_statistics` succeeded in a forked child. It now has the check of the other calls (`c_api.hosts_1`).

**Cost.** One thread for each `write_data_set` of Python.
