# One host's lost input directory failed the job

An independent model tester of storage removed one host's directory of shards during a job. The next rank that started there could not read
the `manifest`, and that error was permanent, although other hosts had every shard. A tester of the operator's tools did the same with a
truncated manifest and with EIO.

The launcher now copies the manifest into a `memfd`, from which its ranks read it. Missing shards already came from other hosts. An unnamed
temporary file, as for the opening books, would have made a writable `/tmp` a new requirement. A launcher that starts without a manifest
still fails, alone. Test: `RemoteShards.RanksRestartOnHostsThatHaveLostTheirDirectoryOrTheirManifest`.

## Two related reports that were already fixed
- **One damaged copy of a shard failed `--verify`.** The verification has since moved into a rank, which reads other copies.
  `RemoteShards.VerificationReadsAnotherCopyOfADamagedShard` keeps that. If no host answered, its task would have rethrown one stored request for
  a recovery in every attempt. It now starts again. That was found by reading, and has no test.
- **Shares of generated events with different `--books` were combined** if `--opening` hid the difference. The input's book count is now part of
  [the job's identity](../processes/job-identity.md). The tester's script takes any status 0 for the bug, but host 0 has both copies, and rightly finishes
  alone with the digest of its own input. Test: `RemoteShards.SharesOfGeneratedEventsWithOtherBookCountsAreNotCombined`.
