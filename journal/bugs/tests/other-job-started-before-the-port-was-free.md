# A shard test started another job before its port was free

**Found by** a run of the shard tests on a loaded machine.

**Symptom.** `RemoteShards.AServerWithAnotherKeyAtALostHostsPortSuppliesNoEvents` waited in vain for "the peer uses a different job key". With 16 copies on four cores,
at least 8 of the first 16 runs of 2d48c31 failed.

**Cause.** The test killed a launcher, and at once started an unrelated job at its address. The UDP port was still bound, so that job exited with
"is in use by another program" in 13 of 14 runs, and never served a shard. That refusal is correct. A first guess, that its server started after the only warning, was wrong.

**Fix.** The test waits until the port is free. Its checks and timeouts are unchanged. It then passed 112 of 112 runs, with 12 and 16 copies on four cores.
