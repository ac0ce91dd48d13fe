# A chmod of the trade files failed the night

**Found by** a model reviewer who compared the Kubernetes recipe with the kubelet's source (A1). With `fsGroup`, each pod's start changes the
modes of all files on the volume. A walk every 10 ms failed 3 of 4 jobs with "has changed while it was read".

**Cause.** A file's signature includes its change time, which is the only trace of a write that restores the modification time. Between two
reads, a new signature caused a new hash. Within one read it was fatal.

**Fix.** Waiting for a read without a change would never end under a continuous walk. So the hashes decide:

- `verify_copy` has compared the hashes anyway. It returns the signature from before them, so the verification after the parse hashes again.
- `identify_range` has no hash to compare with. It reads a second time, between two hashes that must be equal.

A new size, inode or modification time is still fatal. The recipe also sets `fsGroupChangePolicy: OnRootMismatch`, which keeps the state files'
modes; no kubelet has run it. The cost is a further hash of a file for each `chmod` during its conversion.

**Tests.** `ChangedAttributes.AChmodAtEveryReadOfATradeFileChangesNoBook`, and `RangeIdentity.*` for the write that must still be refused.
