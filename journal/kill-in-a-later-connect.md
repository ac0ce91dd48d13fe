# A rank that was killed in a later connect() rejoined without a failed call

**Found by** an independent model tester of the client interfaces.

**Symptom.** A program connected once a day and made plain calls. A rank was killed while it waited in the third `connect()`. Its new process contributed day 0 to the others' day 2, and the call succeeded.

**Cause.** The loss failed only the previous epoch, whose calls had all returned.

**Fix.** The agent remembers such a loss, and fails the next epoch with `kRankFailed`, as if the rank had died just after `connect()`. Refusing the restart would be simpler, but would fail step loops, which recover from it.

**Cost.** One more recovery.

**Open.** If the rank's agent or host is lost too, in that wait or between two connections, nothing remembers it. `KnownIssueLaterConnect.*` shows that. The membership would have to say that one process is new while another reconnects; that was not tried.

**Tests.** `KillInLaterConnect.*`.
