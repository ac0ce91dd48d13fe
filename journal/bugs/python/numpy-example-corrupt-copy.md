# The NumPy example read corrupt records

**Found by** an independent model tester of the operator's tools.

**Symptom.** One bit of a part file flipped. `--resume` recomputed the output, and `records --check` passed. `examples/map_records.py` then printed a position of
-622.8 instead of 8,332.7, with status 0.

**Cause.** The manual advised mapping the part files after a check. But a repair leaves the corrupt block in place, and the check passes if any copy is intact.

**Fix.** The example reads `rankscan records --binary` through a pipe, and the manual warns against the part files. I considered verifying checksums in the example.
It would also have to find the next block after a corrupt header, and omit other runs' and unsaved blocks, which is a second reader of the format.

**Cost.** The records are copied through a pipe.

**Test.** `ReplayOutput.TheNumPyExampleReadsOnlyIntactRecords` fails with the earlier example.
