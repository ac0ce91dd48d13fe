# The unused bytes of a union refuse a resume (open)

**Found by** an independent model tester of the client interfaces.

**Symptom.** An element had an empty `std::optional`. A resume with the same input was refused for its initial carry's checksum. Without a directory, a rank that was killed in `on_finish` failed the job.

**Cause.** Both checks hash the element's bytes without padding. Which bytes of a union are in use is known only to the program.

**Not fixed,** and no fix was built. Omitting the checks for such types would let a resume with other opening balances succeed with a wrong result. A fix needs a hash function from the program, which is a new interface.

**Test.** `KnownIssueUnionElement.AResumeIgnoresUnusedBytesOfTheInitialCarry` shows the first form.
