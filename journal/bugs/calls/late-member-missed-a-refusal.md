# A late member missed the refusal of a subgroup

**Found by** an independent model tester of the clients.

**Symptom.** With 30 MPI ranks on 2 hosts and `ulimit -n 1024`, the agents lacked sockets after about 60 communicators. All ranks but one forwarded the next communicator's calls.
That rank waited for the attachment's limit, 1 minute by default, and the others waited for it.

**Cause.** A host finished a terminated subgroup as soon as none of its members waited, and then disposed of it. A member that asked afterwards created it again, without the failure.

**Fix.** After a failure, a host does not finish the subgroup until each of its members has asked, or the job's epoch has ended.

| Rejected without building it | Reason |
|---|---|
| A record of each disposed failure | It needs its own rule for when the tag is valid again |
| Keeping the subgroup until all hosts have finished | A host that has not created it and one that has disposed of it send the same `Refusal`, so a missed release would keep it forever |

**Cost.** A failed subgroup keeps its sockets until its last member has asked. A retry with the same tag fails until then.

**Test.** `FailedSubgroup.RemainsUntilALateMemberIsRefused`.

**A whole late host.** If all members of a host were later than the linger time, which is twice the timeout and between 5 and 60 s, they still waited for the recover timeout.
A model tester reproduced it with two members that were 7 s late. A subgroup that has failed before its first epoch now waits for its release for as long as
`split` waits for a member, and at most 10 minutes, unless the job's epoch ends. That bounds the second rejected option: a missed release keeps the sockets and the tag
for that time. `FailedSubgroup.RefusesAHostAfterTheLingerTime` shows it.
