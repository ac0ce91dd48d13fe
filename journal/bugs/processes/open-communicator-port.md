# A later connect() took the port of an open communicator

**Found by** the developers, who listed it as a limit of [repeated-connect.md](repeated-connect.md).

**Symptom.** Under another launcher, four ranks on two hosts kept their second communicator open. Their 34th `connect()` waited for the whole recover timeout, and
then failed with "host 0 cannot vote without the job's state directory". The known issues had promised "its port is in use".

**Cause.** The rendezvous ports repeat after 32 calls. The new agents reached those of the second call, had the same identity, and so acted as their replacements.

**Fix.** A process skips the ports of its open communicators. If it has all 32, `connect()` fails at once with that cause. The call's index is a part of the job's
identity, so an agent never takes another call's job for its own.

**What remains.** Each process decides alone. If each host has a rank that keeps a communicator open, while another rank has closed it, the call that returns to
its port fails with "is in use". The ranks have no channel to agree on a port before they connect.

**Wrong guess.** My first test of that case kept the communicator on one rank only. It failed in the next call already, because the last rank of the other host waits
in its destructor for as long as its agent does.

**Cost.** One more parameter in each `Join`.

**Tests.** `RepeatedConnect.TheSecondCommunicatorStaysOpen*` and `MoreOpenCommunicators*`. `KnownIssueRepeatedConnect.*` is expected to fail.
