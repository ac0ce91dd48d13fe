# Queued calls that share round trips

## Problem
Calls ran one at a time, so 100 queued short calls took 100 times as long as one. The target was 3 times on a 1 ms link.

## Options
1. **Fuse whatever is queued.** One rank may queue 100 calls while another waits for each, and both are correct
   programs. The ranks would disagree on the steps.
2. **Agree on the number of queued calls** in the previous call's messages, and fuse that many. It needs at least two
   calls' time, and usually three, because the first call is sent before the others are queued. Which calls fail together
   would depend on timing, and a decision could no longer replace a confirm barrier, since the barrier carries the count.
3. **Keep 64 calls in flight, and bundle their datagrams.** Every program would cycle through 128 entries of shared
   memory instead of two ([engine-structure.md](engine-structure.md)).
4. **An explicit group,** as in NCCL (chosen; the others were not built). The members become one call of one element,
   whose operator applies each member's operator to its part. The engine, the plans and the agreement are unchanged.

A broadcast is fused as a bitwise OR with zeros. An inclusive scan cannot be derived from an exclusive one afterwards:
the last application could throw after the commit, and would not follow the canonical tree. So inclusive scans form a
second fused call. All but the last fused call are deferred, so each further one adds half a call's time.

## Result
`fusion_benchmark --group 1,100`, 8 ranks on 8 virtual nodes, a delay of 1 ms each way, two alternating runs on a loaded
machine:

| Each call | One call, ms | 100 calls in a group, ms | Ratio |
|---|---|---|---|
| 128 bytes | 2.23, 2.27 | 2.38, 2.32 | 1.05 |
| 1 KiB (two fused calls) | 2.27, 2.35 | 5.06, 4.97 | 2.2 |
