# Finishing a committed step under `survivors`

## Problem

Under `survivors` a lane commits when it prepares, so the commit index can be a step that some lanes have not prepared.
At first, such a lane's leader requested its missing messages from the repair host. That needs a running leader in that
lane and in each lane that it awaits. If one was dead or stopped, the endpoint's healthy ranks waited for up to 10 s and
returned `kEvicted`: in at least 3 of 12 kills with 6 ranks on 3 hosts. No value was wrong.

The simulator missed it because its checker accepted `kEvicted` under `survivors` after any fault but a single host
pause. A process test found it.

## Options

Only the last was implemented; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Evict at once, and document it | One killed rank breaks the promise of one outcome on all members. |
| Another rank takes over the lane | A stopped leader can resume and write the same slots and mailbox. Fencing it needs a check at each write of the fault-free path. |
| Each rank fetches the messages | An endpoint has one socket, so its ranks would consume each other's datagrams. |
| The agent computes the results | The operator exists only in the ranks' processes. |
| `LaneExecutor` on a private `SharedRegion` | One interpreter fewer, but each rank needs a copy of all inputs, a mailbox and a null network. |
| The agent fetches, and each rank evaluates privately | Chosen. |

## Design

A commit of step s depends on the start of s in every lane. So every rank has written its input of s, and none
overwrites it, because no step after the commit index finishes. The committing endpoint also holds all endpoint inputs.

- `RepairFetcher` requests those inputs as one message for the whole host, into a mailbox that only the agent writes.
  It asks its own host if a local lane has committed s. It then publishes them and wakes the ranks.
- `recompute_outputs` interprets the lane programs of the fault-free step, so a rounding operator gives the same bits.
  It reads rank inputs in shared memory and writes only private memory. It runs another lane only up to the awaited
  signal, which skips that lane's outputs.
- A rank does not try to detect whether a leader is alive. It takes the lane's result if the lane has prepared s, and
  otherwise recomputes as soon as the inputs are there.

The fault-free path gains two tests of rank-local flags, and no access to shared memory. Requests from leaders to the
repair host are gone.

## Measurements

All on a shared 32-core machine, with a load average above 25.

One recomputation of an exclusive scan with total, 1 KiB sums, last rank, one endpoint of 32 lanes, median of 11:

| Ranks | 32 | 512 | 4,096 |
|---|---|---|---|
| Applications | 35 | 526 | 4,222 |
| Time | 0.21 ms | 0.43 ms | 1.71 ms |

The work on a host is quadratic in its ranks. If all 4,096 recomputed, 32 cores would need about 0.2 s (extrapolated).

The checker now accepts `kEvicted` on a live, uninterrupted rank only if the repair host had a fault too.
`rankscan_simulator --survivors-only` ran the 24,257 of 320,000 seeds that have a `survivors` plan: 109,204 epochs,
19,483 of them with a repair host, and no violation; nor had 22,072 further seeds.
The mutation `commit-index-is-not-recomputed` disables the recomputation.

`rankscan bench -n P --virtual-nodes H --link-delay 1ms --operator sum --elements 128 --iterations 100`, one run each.
Cells are rounds, then p50 and mean in ms.

| Collective | P, H | `survivors`, 1 port | `survivors`, unlimited | `uniform`, 1 port | `uniform`, unlimited |
|---|---|---|---|---|---|
| Exclusive scan | 8, 8 | 3: 4.39, 3.35 | 3: 4.26, 3.35 | 6: 5.58, 5.03 | 2: 2.32, 2.25 |
| | 16, 16 | 4: 5.54, 4.48 | 4: 5.50, 4.46 | 8: 7.78, 6.95 | 2: 2.39, 2.29 |
| | 24, 24 | 5: 7.03, 5.57 | 5: 6.69, 5.54 | 10: 9.98, 8.98 | 2: 2.37, 2.28 |
| | 64, 16 | 4: 5.76, 4.64 | 4: 5.78, 4.63 | 8: 8.16, 7.36 | 2: 2.63, 2.52 |
| All-reduce | 24, 24 | 5: 6.68, 5.56 | 5: 7.00, 5.57 | 10: 13.18, 11.07 | 2: 2.36, 2.30 |

A deferred, one-ported `uniform` exclusive scan took 3: 4.4, 3.4 at 8 hosts, 4: 5.5, 4.5 at 16, and 5: 5.8, 6.5 at 24.

Half the rounds halve the time of an all-reduce, but save only 33 to 38% of a scan's mean. At 24 hosts a one-ported scan
sends 565 KB under `survivors` and 95 KB under `uniform`.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The repair
Under `survivors`, a rank returns success as soon as it has its result. A fault can therefore interrupt a call that only
some ranks have finished. That call then succeeds on all surviving hosts. A host that is behind fetches all endpoints'
inputs from a **repair host**, which has finished the call. Each of its ranks then computes its own result, with the
bits of a fault-free call, so dead or stopped ranks cannot block it.

This level has these limits:

- If the repair host is lost during the fetch, a rank that is behind can get `kEvicted`.
- Such a rank applies the operator about once for each rank of its endpoint, and once for each other endpoint. The
  timeout does not interrupt this.
- Each endpoint receives the input of every other one, and sends one message in a round.
- A call uses `uniform` instead if it is deferred, its operator can fail (as the exact affine operator can), or it would
  gather more than about 16 MiB. `rankscan plan` shows which applies.
