# Batches: fused scans that overlap the ranks' work

## Problem
A speculative loop sends about 256 steps at a time: 272 KiB a rank, and 89 GB in a night of 4,096 ranks. An ordinary call
copies that in and out, is pipelined with a commit barrier of its own, and leaves the cores idle while it is on the network.

## Design
A batch is one unpipelined, deferred step. The caller writes its input in its shared slot and reads its prefix there, and
up to four batches are in flight ([engine-structure.md](engine-structure.md)).

- **Fixed slots.** The slots of a short call are packed, so they move when the length changes. A batch's slots are a
  mebibyte apart, so a rank can reuse its own while its neighbours still read theirs, and it touches only
  concurrency × the batch's bytes: 544 KiB in the replay.
- **The engine knows nothing of steps.** The loop makes one element of each step, with a header that records an operator's
  exception, so a speculated overflow fails no call.
- **Each rank chains the carry.** The plan was to do that once for each lane. But prefixes without the carry stay valid
  when an earlier step is scanned again. The price is one of four applications for each rank and step, which we estimate
  from the profile at 5 to 7% of the night's processor time on one machine.

## Roofline
On 64 machines of 2 cores, `fusion_benchmark --steps 256 --work 500` has the night's messages and little work. With
`--algorithm sliced-tree --radix 8`, a batch took 37.9, 25.4 and 25.7 ms at a concurrency of 1, 2 and 3 (one run). That
makes 2.0 s a night, but the replay took 3.7 s, or 47 ms a batch.

## Two batches in flight overlapped nothing
The first guess was that the leader, which shares its core with 31 busy ranks, ran too late. Giving it priority changed
nothing beyond the noise: on 64 machines the night took 4.24, 3.65 and 3.70 s by default, and 3.53, 4.50 and 3.91 s with a
100 µs scheduler slice for the leader and `SCHED_BATCH` for the others. On emulated hosts, nice 19 for the others did not
help either.

The cause was a convoy. Each rank wrote its first two inputs in one turn on the core, so both batches left together and
returned together, and each rank then wrote two more. With work C and latency L, two batches took 2C + L instead of C + L.

1. **Staggering.** The leader does not prepare a batch until the lane has sent the one that the previous result enabled.
   It gives up after 100 ms, because a correct program may start its next batch only after another rank has a result.
2. **Chained wake-ups.** The leader wakes one rank, and each rank wakes the next as soon as it runs. Few processes are then
   runnable at a time, so the leader and the network stack get a large share of the core without any privilege. A rank
   passes the wake-up on before it returns to the caller, so no user code can block the chain. If a rank is stopped at
   that instant, the leader wakes all after 20 ms.

A night's steps on 8 emulated hosts of one core and 32 ranks each, with three rounds of 7 ms, on an otherwise idle machine:

| Variant | Seconds, three alternating runs | Against the row above |
|---|---|---|
| Two batches in flight | 2.32, 2.33, 2.14 | |
| Staggered | 2.14, 2.12, 2.04 | −7% |
| **And chained wake-ups** | 1.86, 1.84, 1.72 | −14% |
| And `SCHED_BATCH` for all but the leader | 1.78, 1.79, 1.74 | −2%; not kept, since it changes the caller's scheduling policy |
| And polling without backoff | 1.78, 1.95, 1.75 | no gain |

The night on 64 machines with default options, whose speed drifted during the three alternating runs:

| Variant | Seconds |
|---|---|
| Two batches in flight | 3.38, 3.66, 4.44 |
| Staggered | 3.57, 3.71, 4.04 |
| **And chained wake-ups** | 3.33, 3.43, 3.72 |
| The same without the tiles of the next section | 3.44, 3.35, 3.85 |
| The same without its special cases | 3.39, 3.48, 4.17 |

So together they gain 1 to 16% there, and staggering alone gains nothing. With 4,096 ranks on 32 cores, which are busy throughout, they changed the night by less than 1%.

## The operator
With 128 ranks a core the affine operator was 29% of the profile, at four times its cost on cached operands.

1. **Tiles.** The leader makes two passes over its lane's inputs, 35 MB each. It now runs all applications of a pass on
   one tile of 4 KiB at a time, and prefetches the next input's tile. User time of `fusion_benchmark` with 128 ranks on one
   core of a loaded machine with AVX-512, two runs: 2.70 and 1.92 s without tiles, 2.27 and 1.64 s with tiles alone, and
   1.30 and 1.46 s with prefetching. Tiles of 1, 2 and 8 KiB were no better. In the whole night on one machine
   without AVX-512, before the special cases, tiles cost 1 to 2%, because the kernel was bound by its arithmetic.
2. **Special cases.** Most of a rank's maps are translations, and the carry is constant. Nanoseconds for 8 maps, on the
   same loaded machine (the median of three runs):

   | Kernel | Before | Upper map is a translation | Lower map is constant |
   |---|---|---|---|
   | AVX-512 | 78 | 36 | 67 |
   | Scalar | 113; 185 with a constant | 50 | 114 |

   The scalar kernel was an afterthought. The first quiet measurement showed no gain at all, because that machine had
   no AVX-512.

Not built: letting each rank add its own input to the lane's fold while it is in the cache. That saves one of five passes
over memory, but moves applications out of the verified program.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Several executions in flight
A batch is one execution too, and batches can overlap. Each execution therefore has a **predecessor**:
the latest execution that a rank must have finished before it enters this one. For an ordinary call that is the previous
execution, and for a batch with a concurrency of 2 it is the one before that.

An execution with a total cannot finish anywhere until every rank has entered it. A rank that finishes it thus knows
that every rank has finished its predecessor. This one fact commits deferred calls and frees shared memory, without any
further message. It does not hold for an execution that was finished by the decision after a failure, so each finished
execution records which of the two happened.

Two rules make long batches overlap the ranks' work. The leader holds a result back until the lane has sent the batch
that the previous result enabled, so that two batches do not travel together. And the ranks wake each other one by one, so
that the leader and the network stack compete with few processes for the core.
