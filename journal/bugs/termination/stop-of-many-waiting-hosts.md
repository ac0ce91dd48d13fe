# `rankscan stop` exited with 1 although it had stopped all waiting hosts

**Found by** an independent model tester of recent changes. It was a regression of `stop-with-a-silent-address.md`.

**Symptom.** With about 18 or more listed hosts that waited for the job's start, the command named the last ones as silent.

**Cause.** The request to node 0 stops all of them. The addresses were asked 0.3 s apart, so the last hosts had exited by then.

**Fix.** The first answer "no job" makes the command ask all remaining addresses at once.

**Cost.** If those are in a job, all of them get the request, not only the first.

**Test.** `StopBeforeStart.TheCommandSucceedsWithManyListedHosts` fails without the fix.
