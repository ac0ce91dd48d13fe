# `rankscan stop` reported success although a listed host had not answered

**Found by** an independent model tester of recorded histories. It was a gap of the fix in `stop-with-several-addresses.md`.

**Symptom.** With `--rendezvous A,B`, where A was in no job and the job's host B was paused for 1 s, the command exited with 0 after 0.65 s.
The job continued.

**Cause.** The answer "no job" ended the command once each address had had 0.3 s to answer.

**Fix.** It ends the command only if every address has given it. At `--timeout` the command names the silent addresses, and exits with 1.

**Cost.** Before a job has started, a listed host that is down makes the command wait for `--timeout` and exit with 1 instead of 0. The command
cannot tell it from a paused host. With three listed launchers that waited for a fourth, it exited with 0 after 0.62 s in three runs.

**Test.** `ClusterStop.TheCommandFailsIfOneAddressIsInNoJobAndAnotherIsSilent` fails without the fix.
