# Another user joined a job that ran as the overflow user

**Found by** an independent model reviewer.

**Symptom.** A job ran as ID 65534 in a user namespace that shared the machine's network namespace. Another user of the machine connected as rank 1,
and read rank 0's input.

**Cause.** `SO_PEERCRED` reports every user that the namespace does not map as the overflow ID, which here equalled the job's own.

**Options.** `kill(peer, 0)` succeeds only for the same kernel user, and would keep such jobs running. But it checks a process ID that the peer can
leave to be reused, and fails across PID namespaces. So the library and the launcher refuse to create their Unix sockets if their user has the overflow ID and the
namespace leaves any ID unmapped. `nobody` outside a user namespace is unaffected.

**Cost.** A rootless container must run the job as another user.

**Test.** `ForeignLauncher.OverflowUserOfANamespaceIsRefusedBecauseOtherUsersHaveItsId` fails without the fix.
