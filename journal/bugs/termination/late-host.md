# A host that started as its job ended waited for five minutes (R5, J21)

**Found by** model reviewers of the campaign of nights, whose checker excused it.

**Symptom.** The others exited with 0. This launcher waited for `--recover-timeout`, and then printed "the job failed".

**Cause.** A launcher without a vote does not join a job that is completing, because it may be meant for the next run of the same command. It then waited for that
run, and nothing told it why. One that had joined but was not listed printed only that the job had ended.

**Fix.** From the declaration on, a host answers a `Join` with the job's identity by saying that it is too late, and repeats that with the outcome at the end.
A launcher that has stored this end already is meant for the next run, and ignores it. Any other waits 10 s for a message from a host that starts or runs a
job, and then exits with 1 and "the job is complete, but it ended before this host had joined it". In 60 nights under random faults, 6 launchers ended like this.

**Rejected.** Exiting at once would break a loop that repeats a command with new state directories, in which one host restarts while another still lingers.
Letting the launcher join would do the same.

**Cost.** In such a loop, a launcher now fails if no other starts within 10 s. `Refusal` has one more field.

**Tests.** `LateHost.*` in the simulator, and `LastLine.OfAHostThatStartsAfterTheEnd...`.

## The limit: a host that exchanges no message with the job
- **It starts after all others have exited.** Its command, its disks and its messages, which are none, equal those of the first host of a resume, whose peers start a
  few minutes later. A resume of a finished job is the documented repair, so even a commit record in a shared directory does not tell them apart. That host must wait.
- **It is cut off until all others have exited.** It receives the same messages, none, if they have succeeded, have failed, or are waiting for its vote or its files. In the last case
  it must wait, and in the second it must not exit with 0.

Lingering longer moves the moment from which this applies, and delays every job that has lost a host. So both exit with 1 after `--recover-timeout`, and say that
they have not learned the outcome. The manual states that, and the two expected failures have become tests of it.
