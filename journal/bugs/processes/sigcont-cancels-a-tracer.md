# A stop hung a rank that a leak checker was examining

**Found by** the sanitizer stage of CI, once. `ClusterDrain.AJobThatStoppedWithoutALostHostResumesOnOtherHosts` then failed in 7 of 8 loops of up to six runs on loaded cores.

**Symptom.** One launcher never exited after `rankscan stop`. One of its ranks spun at its exit, beside a child that waited in `waitpid`.

**Cause.** LeakSanitizer attaches to the exiting process with `ptrace`, which sends it SIGSTOP. A stop sent SIGCONT to the whole process group, so that paused ranks get their SIGTERM, and
SIGCONT discards a pending SIGSTOP. The two coincide, because the agent refuses the ranks' `recover()` just before it signals them. A debugger would hang in the same way.

I first suspected that the host had learned the outcome without the directive that ends its ranks' wait. The process list showed otherwise.

**Fix.** A stop or a drain sends SIGCONT only to processes that are stopped, or have a SIGSTOP of `kill` pending. Turning the leak check off would have hidden leaks.

**Cost.** One listing of `/proc` for each stop or drain. Not timed.

**Test.** `StoppedRank.IsTheOnlyOneThatAStopContinues`. The sanitizer test then passed 48 of 48 runs in the same loops.
