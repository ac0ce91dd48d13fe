# A retry with --resume was refused

**Found by** an independent model tester of the clients.

**Symptom.** Under `program || program --resume`, one kill failed the job with "the ranks run different programs of their script".

**Cause.** [A retry](runs-and-exit-statuses.md) needed an equal command line.

**Fix.** That argument does not count, as in [the identity of a job](job-identity.md). Any other still makes a new run, since `first || second` looks the same.

**Failed attempt.** The first version ignored it [after a success too](../storage/resume-hid-a-second-run.md).

**Test.** `ProgramSequence.ARetryMayAddTheResumeOption`.
