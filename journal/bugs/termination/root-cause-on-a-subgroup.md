# The status was that of a secondary failure on a subgroup

## How it showed
An independent model tester of recorded histories let one rank close its communicators and exit with status 3 after 0.3 s. The others'
call on a subgroup failed, and they exited with 7. Every launcher exited with 7. With a call on the job's communicator the status was 3.

## Cause and fix
A failure counted as the root cause if its rank had left the job's epoch while that still ran. That held for all three ranks, because only the
subgroup had failed. A rank that has also left a failed subgroup now ranks below one that has not.

It still ranks above those that left a failed epoch of the job. Clearing its mark would have been simpler, but a subgroup also fails 1 s after
any member has closed it, and a later crash of a rank that has such a subgroup would then no longer count as the cause.

## What remains
If that crashed rank's peers fail on another subgroup, the ranks are tied, and the first report decides. A termination grows by one byte.

## Test
`JobEnd.TheStatusIsThatOfTheRootCauseIfTheOtherRanksFailOnASubgroup` fails without the fix.
