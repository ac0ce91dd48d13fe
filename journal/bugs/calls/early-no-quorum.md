# A host gave up while its call had time left

**Found by** an independent model tester who checked recorded histories.

**Symptom.** The operator threw on a host that was cut off for 0.7 s, half of the deadline. That host returned the transient `kNoQuorum` after 470 ms, and the
others the permanent `kOperatorFailed`.

**Cause.** The agent gave up a quarter of the timeout after it had frozen. That fits a freeze at the deadline, but an error or a rank's exit freezes the host at once.

**Fix.** The agent's timer runs only once a call of the host has reached its deadline, which the ranks already record in shared memory. I first meant to delete the
timer, because each rank has one of its own. But only the agent's `kNoQuorum` carries the commit that a peer in the same minority knows of. Giving up a whole timeout
after the freeze would still be early for a call that begins later.

**Cost.** A cut-off host keeps querying, two datagrams in each 1/32 of the view change timeout, until a call times out. With `--timeout none` it waits until the partition ends.

**Test.** `SilentHost.DoesNotMakeAnotherGiveUpWhileItsCallHasTimeLeft` fails without the fix.
