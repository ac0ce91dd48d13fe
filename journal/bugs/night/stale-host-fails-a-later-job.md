# A paused host's closing write fails a later job

**Found by** an independent model tester of consecutive nights.

**Symptom.** A host paused during its write of a shared closing file, and continued after a later job had read the file's version. It exited with 0.
The later job exited with 1 and "has changed while this host ran", in 4 of 105 runs.

**Cause**, inferred from the code. The paused host renames its temporary file although the target already has its books, which changes the modification time.

**Fix.** [A new protocol](../../decisions/closing-file-protocol.md) lets the running job write again instead of failing. The tester's campaign passed 31 of 31 runs, which alone would be too few to show that.

**Tests.** `LocalDisks.AJobWritesItsClosingFileAgainIfAnotherWriterIntervenes` and `BooksReplacement.AWriterThatContinuesDuringALaterJobCostsItAtMostOneAttempt`.
