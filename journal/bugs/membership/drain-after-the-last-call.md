# A host exited with 143 while it had the only copy of its output

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** A host got SIGTERM, and lost its agent or its network, directly after its ranks had finished a replay. The other two exited with 0,
and their directories failed `records --check`. The host exited with 143, which says that it has drained and may be switched off.
Stopping its agent within 1.5 ms of its ranks' last task reproduced this in 16 of 16 runs, with three launchers in network namespaces.

**Cause.** After SIGTERM, a launcher that learns no outcome exits with 143, whether or not the job has released it. Earlier in a job the others
recompute its output. After the last call they cannot, and no further call would help: a host can fail just after any last one.

**Fix.** A launcher with `--nodes` exits with 1, and names the directory, if it has neither drained nor learned the outcome, and its
[record](../storage/loop-finished-output.md) lists a local directory of a finished loop. A loop writes that entry before its last call, so it exists whenever the job can be complete.
The same 16 runs then gave 0, 0 and 1.

My first fix used the replay's result instead of that record, and so missed `rankscan run`. Exiting with 1 after every drain that fails would also
change the status of jobs without output.

**Cost.** The status is also 1 if the drain fails during `--verify` or `--closing`, when the others still recompute the output.

**A second cause.** The copy sets later moved into the membership, and the launcher read them from the host's stored state. A loop waits only for the stored votes of a majority, so a host
with a slow state directory exited with 143 again. Delaying each `fsync` by up to 200 ms made the test fail. The agent now records the fact in the launcher's memory before it answers a rank.
Updating the launcher's copy of the whole state early would be wrong: a restarted agent would then have votes that a reboot loses.

**Tests.** `AgentLossInADrain.*`. The second blocks every write of the state file.
