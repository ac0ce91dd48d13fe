# A later unnamed day was taken for the retry of the only loop

**Found by** an independent model tester of retries.

**Symptom.** A C program without a value mask ran two unnamed days, each beginning with a barrier. A subgroup restarted between them, and the job's
total mixed the days, although the survivors' results differed.

**Cause.** The [evidence of a later block](only-unnamed-loop-refused.md) used the reproducible hash. It omits the carry with unknown padding, with a
union, and with a rounding operator under `layout`.

**Fix.** For unnamed blocks, a survivor also compares the hashes of its complete carries.

**Cost.** The retry of the only unnamed loop is refused if the carry's unused bytes or rounding differ between the attempts.

**Tests.** `RestartedSubgroup.IsRefusedIfUnnamedDaysDifferOnlyInARoundedCarry`.
