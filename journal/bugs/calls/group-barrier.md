# A barrier in a call group did not wait

**Found by** an independent model tester who checked recorded histories.

**Symptom.** A group of an exclusive scan and a barrier returned on the low ranks although the last rank had not called it: with a
dead last host, or at once under `--agreement none`.

**Cause.** A barrier has no data, so fusing left it out of the choice of the fused collective, which was then a plain scan.

**Fix.** A barrier counts as a call with a total, which depends on every rank. Beside inclusive scans it therefore becomes a fused call
of its own. [The fix of the scan itself](silent-host-skipped.md) covers the dead host, but not `none`.

**Cost.** A group with a barrier and exclusive scans also computes their totals. Not timed.

**Test.** `Groups.ABarrierBesideAScanWaitsForTheLastRankWithoutAgreement` fails without the fix.
