# Rebooted hosts discarded a job that a spare still ran

## Symptom
A model tester of histories found it (H7). A spare had taken the ranks of host 1. Host 0 rebooted with its state while host 1 returned. The two
started a new job at step 0, although the spare was reachable and had the stable mark of step 199.

## Cause
The rendezvous host retired the stored job as soon as all node ranks had joined, in about 100 ms. A launcher asked the stored membership's
hosts only after 0.6 s, and one at a time. That was safe, but it threw confirmed progress away.

## Fix
Retirement is the last resort. If the newest stored membership has voters that have not joined, the rendezvous host queries all of them for the
silence timeout first. An answer makes it join that job. Asking from every launcher at once was the alternative; it needs no change of the
rendezvous, but nothing would order it before the retirement, and a host with an older membership does not know the spare.

A start of the same hosts after a kill has no absent voter, and is not delayed. One with a dead voter takes 0.6 s longer.
Test: `Takeover.RebootedHostsRejoinTheJobOfASpareThatHasRanks`.
