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

## The restarted agent was no neighbor
A second model ran the first fix on 8 hosts, with a subgroup of hosts 3 and 6. After the restart of host 6's agent or launcher, host 3 still waited. Only a
message of the new agent reveals a replacement, and the job's messages need not connect these two hosts. The new agent ignored the subgroup's polls, because it
has no such communicator.

It now answers them with a challenge on the job's communicator, as it answers the job's own messages to its predecessor. That costs three small messages for
each poll. It needs the predecessor's address, so a host that returns at another address is still noticed only through the job's messages.

`EndedSubgroup.ARecoveryLearnsOfARestartedAgentThatIsNoNeighbor` shows it. The new agent contacts three random hosts, so the test sometimes passes
without the fix. Its first version always passed: the launcher killed the waiting rank as hung, and the job recovered.
