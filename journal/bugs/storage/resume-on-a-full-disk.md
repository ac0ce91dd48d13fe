#Each resume on a full disk consumed the space that had been freed

**Found by** an independent model tester of the operator's tools.

**Symptom.** A replay with 38 MiB of output filled a disk of 30 MiB. The tester added 12 MiB before each `--resume`. At 198 MiB no step was saved yet.

**Cause.** A restarted rank copies the blocks after the last sync marker, and wrote its own marker only after all of them. So each failed copy was discarded, but kept its space.

**Fix.** The copy is synchronised whenever its file has doubled. The same case now completes at 78 MiB. A marker after each block would cost two `fsync` calls for each 512 KiB.

**Test.** `SavedOutput.ACopyOfUnsynchronisedBlocksAdvancesAlthoughTheDiskFillsUpInEachProcess`.

**Cost.** A copy of n blocks has about log2 n more markers. The unsynchronised originals still keep their space.
