# A new directory forgot that release 0.3 had started its run

Model testers of the operator's commands found two symptoms. A host with an empty disk got a copy of a run of 0.3, which could then never be
exported (O7). And once all disks had been replaced, one at a time, every resume was refused for another fingerprint.

Only the first manifests said that the run has the earlier format, so its records have no offsets and its fingerprint is chained. That fact is now
a part of what every directory copies from the run's start. A directory that 0.4.0 has already added keeps its manifest, and passes nothing on.
Test: `StoredFormats.AnEarlierRunIsExportedAfterAllItsDisksWereReplaced`.
