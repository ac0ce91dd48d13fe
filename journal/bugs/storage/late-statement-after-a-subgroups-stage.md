# A drain exited with 1 if another host ended the epoch first

**Found by** `SubgroupDrain.AHostFirstFinishesTheStageThatNeedsItsFiles` on a loaded machine, where it failed in 23 of 90 runs. The host had been handed over, but said that it had left without a release.

**Cause.** After a subgroup's stage has needed a host's files, only a statement of the same epoch releases it. The tracker gave up as soon as that epoch was no longer running. But the ranks of another host can end the
epoch for the drain before this host's ranks have published their statement.

**Fix.** The tracker remembers the epoch of the need, and gives up when another one begins. The test then passed 72 of 72 runs under a higher load.
