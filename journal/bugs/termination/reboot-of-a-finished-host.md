# The reboot of a finished host failed the job

## How it showed
An independent model tester of recorded histories rebooted a host whose ranks had all exited with status 0, while rank 0 still wrote
its report. The new launcher ran those ranks again, their `connect()` failed, and every launcher exited with that status. Rank 0 got
SIGTERM. If the host stayed down, the job completed.

## Cause and fix
The coordinator preferred any replacement to a silent member, even to one with a complete result. That result now takes precedence.
Only a request to stop the job still counts from the replacement.

The replacement would then exit 5 s after its own failure, which costs a job of two hosts its majority. It now stays for as long as
the polls list its host as complete and show that all hosts respond, and exits with the job's outcome.

## What remains
The new launcher still starts the ranks, and prints their failure. It starts them before it knows whether it joins the stored job or
begins a new one, so a result in the state file would not help it. They make no call, because no epoch can form.

## Test
`Outcome.KeepsTheCompleteResultOfARebootedHost` in the membership simulator fails without the fix.
`JobEnd.TheRebootOfAHostWhoseRanksHaveSucceededDoesNotFailTheJob` runs the case with processes.
