# The status was that of a rank whose `recover()` on a subgroup had failed

**Found by** an independent model tester of recorded histories. It was a gap of the fix in `root-cause-on-a-subgroup.md`.

**Symptom.** One rank closed its communicators and exited with 3 after 0.6 s. The others' call on a subgroup failed, and so did their `recover()`.
They exited with 7 after 0.1 s, and so did every launcher.

**Cause.** A rank was marked as having left a failed subgroup only when it closed the subgroup or was lost. After the refused `recover()` the
subgroup had no open member, and the agent had disposed of it by then.

**Fix.** The refusal of a subgroup's epoch marks the rank too.

**Cost.** A rank that continues after a failed `split` or `recover()` of a subgroup keeps the mark until it next asks for an epoch. If it crashes
meanwhile, it is tied with the ranks that then fail on another subgroup, and the first report decides.

**Test.** `JobEnd.TheStatusIsThatOfTheRootCauseIfTheOtherRanksFailToRecoverASubgroup` fails without the fix.
