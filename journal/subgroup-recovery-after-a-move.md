# A subgroup's recovery waited for a rank that had moved

## How it showed
An independent model tester of recorded histories drained the host of a late member, while the others waited in the subgroup's
`recover()`. The member's new process waited in `connect()`, so both sides waited for each other until `--recover-timeout`. The restart
of the member's agent did the same. If the member was killed, `recover()` failed at once.

## Cause and fix
Only the exit of a local rank terminated a subgroup. The loss or replacement of a member's host now does so too, as does a membership that
moves a member between two running hosts. `recover()` then gives `kUnavailable`, and the program recovers the job's communicator.

## Cost
A second launcher with the node rank of a member's host ends the subgroup, even if it never replaces that host.

## Test
`EndedSubgroup.ARecoveryDoesNotWaitForTheNewProcessOfAMember` fails without the fix. No test moves a member between two running hosts.
