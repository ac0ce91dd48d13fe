# A scan succeeded although a host had never entered it

**Found by** an independent model tester who checked recorded histories.

**Symptom.** A program followed `examples/recovery.cpp`: it continued from a step that a later call had confirmed. The last host
died between the success of step 5 and its write. Step 6, an exclusive scan, succeeded without that host after 1.44 s, and the job
exited with 0 without the host's record of step 5.

**Cause.** A view change commits the executions that all answering hosts have prepared, because a silent host may have returned
success for them. In a blocking scan or broadcast, a host prepared as soon as it had its own result, and the lower hosts need
nothing from the last one. The values were right, but success did not imply that every rank had entered the call. Only calls with a
total, and deferred calls, made each preparation depend on all hosts. The manual even had the consequence for mismatched calls as an exception.

**Options.** I first looked for a rule in the view change: do not commit such an execution while a host is silent. That is unsafe.
The answering hosts cannot tell a host that never entered from one that received all confirmations, returned success and was then
cut off. They need the evidence before they prepare. So under any agreement, the planner now requires of every call what it required of
deferred calls, and the verifier proves it for each plan.

**Cost.** From `rankscan plan` for 4,096 ranks on 64 hosts of 2 cores: an exclusive scan keeps its 6 rounds, and its first round has 192
messages instead of 186. A reduce takes 6 rounds instead of 5, and an endpoint sends 9,216 bytes instead of 1,024. The tests of the round
bound pass unchanged. The step loop's batches already had the property.

**Test.** `SilentHost.FailsACallThatItHasNotEntered` fails without the fix.
