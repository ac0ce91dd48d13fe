# A job refused its own output directory

**Found by** an independent model tester of recorded histories.

**Symptom.** Each launcher of a replay without `--resume` was restarted in turn, and all ranks were then killed. Every host exited with "already holds a run".

**Cause.** A new process recognised the directory by its launcher's id in the manifest, and none of those launchers remained.

**Fix.** The manifest's `launch_ids` also has an id derived from the job's, which outlives its launchers. A later job still needs `--resume`.

**Test.** `OwnDirectory.OutlivesAllLaunchersAndRanksOfItsJob`.

**Cost.** One more id in the manifest for each distinct path, and one more field in the shared memory.
