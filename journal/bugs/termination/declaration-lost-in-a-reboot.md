# A declaration was lost when its hosts rebooted

## How it showed
An independent model tester of recorded histories took the link of a two-host job down for 0.2 s. Rank 0's `declare_job_complete()`
returned, because node 0 alone is a majority. Host 0 then rebooted with its state directory and ran rank 0 again. Both launchers
exited with the status of that rank's failed `connect()`.

## Cause and fix
The call waited for a majority to have the declaration in memory. That suffices for lost hosts, but a restarted host is the same
voter, so a majority could form in which nobody remembered it.

The state file now has the declaration, and a host that joins the stored job takes it from there. A host's response counts as a vote
only once its declaration is stored, as for a promise. So the messages are unchanged.

## Cost
Each host writes its state file once more at the end of a job that declares, and the call waits for that write on a majority.

## Test
`Outcome.ReplicatedDeclarationSurvivesTheRebootOfAllItsHosts` in the membership simulator, with 2 and 3 hosts, and with stores of
0 and 0.3 s. It fails without the fix.
