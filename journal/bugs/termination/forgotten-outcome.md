# A host that has missed an outcome can prevent a later start

## How it showed
An independent model tester of the operator's tools drained one host of three, and let the others complete the job. A later start of all three
failed with "hosts 0-1 of an earlier job", once those two had forgotten the outcome: after the expiry of their files, after both were replaced, or after
over 64 further jobs. Nothing is lost, and the message names the remedy, `--force-new-job`.

## Cause
The returning host stores a membership without an outcome, and no other host knows that job. That is exactly what it sees if two replacements
start beside a job that still runs behind a partition, where a start would create a second copy.

## Open
I considered these, and built none:

| Option | Why not |
|---|---|
| Let an old membership expire | A job may run for longer than any limit, and a wrong clock would remove the protection |
| Let a drained host forget the job | It removes that protection too, and does not help a lost host |
| Never expire the outcome of a job that has lost a host | At 1,000 hosts that may be most jobs, so a shared directory would again run out of inodes. It does not help after replacements |
| Pass ended jobs on to replacements | Left to try. It fixes only that form |

`KnownIssueMissingHosts.AHostThatHasMissedAnOutcomeStartsAJobAfterTheOthersHaveForgottenIt` shows it. My first version of that test started the next job
at once, and it did start: the outcome was still in flight to the lost host's port.
