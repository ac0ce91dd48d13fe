# Splitting the rank engine

## Problem
`RankEngine` had 32 members, four of them failure flags, and assumed one call in flight. Its commit rule was written
twice: in the rank, in terms of call sequence numbers, and in the agent, which inferred a finished barrier from an
`is_executing` flag. Nothing recorded whether a barrier or a decision had finished a step, which caused four of the five
defects that the simulator had found.

## Options for several calls in flight
1. **Let a rank enter a step whenever memory is free.** The entry of a step, and the barriers between steps, must be
   equal on all ranks, and "free" would depend on timing. Rejected.
2. **A fixed window for all calls.** A rank cannot know whether its peers queue calls or wait for each, so even a
   lockstep program would cycle through the whole window's memory, and its deferred calls would commit a window late.
3. **Each step declares its depth** (chosen). A rank enters step s only after finishing step s − depth. A finished
   synchronizing step then proves that all ranks have finished that predecessor. Ordinary calls (depth 1), segments of a
   pipelined vector (the plan's window) and batches (their concurrency) became one rule; the first two had been separate.

So the sequencer computes entries and barriers when a step is *entered*, from the plans alone, and no longer when one
finishes. Only the commit depends on how a step finished, and `get_confirmed_step` takes that as a parameter.

## What changed in behaviour
A rank that raised an error used to stop altogether. With two steps in flight that would evict a live rank: its second
input is invalid, the others commit the first step, and it can no longer finish that one. It now drops only the failed step
and later ones. For the same reason an interrupted rank keeps executing, and the simulator no longer excuses its eviction.

## Evidence
The simulator draws jobs of batches from seed 1,000,000,000 on, so the older seeds keep their jobs. It pauses and kills
ranks inside an input writer, copies each provisional view at the last moment at which it is valid, and checks that all
batches of a job have one parenthesisation. It finds four of five mutations of the new rules. It missed "a failed
step drops the earlier ones" in 4,000 seeds, probably because a simulated rank takes no time between two calls, so a unit
test sets up that interleaving.

Two assertions fired on their first run. One was a real error: the sequencer did not record what the first segment of a
pipelined call had released, and ran out of entries. The other was a wrong belief, that every batch plan synchronizes
before `kPrepare`; in a sliced plan a lane without a slice prepares first.

## A limit
If one rank starts an overlapping batch where the others start another kind of call, the two can use different entries and
never meet. The calls then fail on all ranks with `kTimeout` instead of `kMismatch`.
