# A failed `create_subgroup` named a rank that had made the call

**Found by** a model that repeated the tests under load after an intermittent failure of CI.

**How it showed.** `EndedSubgroup.AMemberThatClosesTheParentFailsTheFormationOfItsChild` or
`AMemberThatExitsAfterAnUnrelatedRankFailsTheFormation` failed in 52 of 200 runs of the pair on overloaded cores. Rank 2 omits the call, but
rank 0 reported "rank 1 of the job closed its communicator before this call". The status code was right.

**Cause.** Each waiting host [asks the others](split-after-closures.md) for ranks without an open communicator, on its own timer. Rank 1
learned of rank 2 first, and exited. Its host then answered host 0 with rank 1, before host 2 answered with rank 2.

**Fix.** An agent remembers which departure has failed a formation, and answers with that rank. Not answering for a rank that has made the
call would be simpler, but the others would then wait for a rank that left after an interrupt.

**Cost.** One map entry for each formation that fails in this way, until the job's next membership.

**Test.** `EndedSubgroup.ALateMemberLearnsWhichRankOmittedTheFormation` forces that order, and fails without the fix. The two other tests
are unchanged.
