# Chaining the carry once for the whole job

## Problem
A batch returned every step's prefix and total to every lane. Each lane then computed carry·prefix and carry·total, and each
host sent three vectors a step. With one rank on each of two cores, a host made 8 applications a step where a scan needs 4.
With 4,096 books a host touches about 850 in a step, but received two nearly dense vectors.

## Options
1. **Slice by elements.** Each host keeps the carry of its own elements for good, and no summary is needed. But
   `get_parameters` takes the whole carry, so the carries must be transposed to one host for each step, and the verdicts need
   two more rounds. Eight elements give only eight slices, and an operator that is not element-wise gives one. Not built.
2. **Pass the carry from owner to owner.** It has the fewest applications, but 64 hops, far beyond the round bound. Not built.
3. **One host chains all totals.** That host receives and sends a further vector for each step, so the slowest host is as loaded
   as before. It remains as the chained tree with one slice.
4. **The owners of the step slices scan their summaries.** It reuses the sliced tree and the two-phase schedule, with the carry as
   the input of rank −1. The carry enters after the summaries' scan, so only the way down waits for the previous batch. Chosen.

## Each change by itself
64 virtual nodes of 2 cores on one machine, 150,000 trades a step. All digests were equal. KB that a host sends for each step,
encoded, from one run each:

| Books | Window | Sliced tree | Chained | Chained, with restricted prefixes |
|---|---|---|---|---|
| 8 | 512 | 0.83 | 0.54 | |
| 64 | 64 | 6.13 | 3.92 | |
| 4,096 | 16; 8 unchained | 253 | 162 | 79 |

`user_loop` on 128 ranks with all 64 elements touched made 3.90 applications for each rank, step and element, and 2.01 chained.

For the critical path, the same layout ran an operator that sleeps 6 ms for each vector, with 6 ms a hop and an 8 s timeout, which
is the real cluster slowed four times. The machine was heavily loaded, and each row is one run. The unit is one vector application.

| Plan | Lane 0 of host 0 | Lane 1 | Time for a step |
|---|---|---|---|
| The previous release, whose window was 19 | 3.4 | 2.0 | 10.8 |
| Unchained, Sklansky lanes, window 64 | 2.0 | 3.0 | 5.1 |
| Chained, central lane | 3.6 | 1.0 | 4.6 |
| Chained, Sklansky lanes | 2.6 | 2.0 | 4.0 |

Host 0 has no prefix, so in the unchained rows the other hosts do more. The balance needed no new lane shape: with two lanes,
Sklansky's puts both applications between lanes on lane 1. The cost model only had to learn that they overlap lane 0's work
on another batch. Splitting every application between the lanes would also work with one batch in flight, but a message would
then be gathered from several lanes' slots. It was not built.

The machine's load inflated those times. Three later pairs of alternating runs, one at a time and with the automatic window, gave 6.9, 7.0
and 7.2 for the previous release, and 2.96, 2.95 and 2.99 chained with Sklansky lanes: 2.4 times faster once the window has grown.
Bytes cost nothing in this emulation. Lane 0's own work, `fold` and `apply` included, is about 2.6.

## Mispredictions
An unchained batch keeps the steps after a mispredicted one, and a chained batch cannot, because their states contain a wrong
carry. An owner could fall back to plain totals for those steps. That gains nothing when a change of the parameters persists,
since all later steps in flight were predicted from the old carry too, so they are simply discarded. The loop chains again after two
windows without a misprediction, with a backoff against periodic changes. Those constants come from an estimate, not a measurement:
a chained step saves about a third, and an interruption loses about three quarters of a window.

The carry travels in the last valid step's report, for which an owner also checks the first step of the next slice. Putting it in
the first invalid step's report would make every later slice broadcast a carry after a persistent change.

An exception on the way down reaches only some lanes, after all have accepted the step. The rank-after-rank step then needs a
carry that only the slice's owner has. The owner keeps its carries until a batch shows that no rank has a backlog. An extra
all-reduce of flags would have cost rounds in every batch.

## What went wrong
- **Chaining can multiply the bytes.** A whole vector with few touched elements has totals that encode to almost nothing, but dense
  states. A test of that kind sent 4.3 times the bytes when chained. The planner now gets the encoded sizes of an input and of the carry.
- **A skipped fold counted as an interruption.** On a loaded machine, page faults made ranks skip folds. The loop then left the chain
  for batches with three times the bytes. That is the likely reason why one run chained only 392 of 2,000 steps of a generated run. Now
  only a batch without progress is followed by an unchained one.
- **`fail_call` waited for a batch that waited for its caller.** The newer of two batches gets its carry when the loop takes the older
  one's result, which a failing rank never does. The engine now resolves a batch, as void, once its caller waits for it or for a later call.
- With ordinary entries, a chained plan for 64 hosts fits only batches of about 512 KiB, because each summary takes a whole slot.

- **Parameters that changed on one host only gave a wrong result and success.** That breaks the contract of `get_parameters`, but
  unchained batches usually detect it, because every leader validates every step. Now each leader repeats one comparison of the
  last owner: whether the next carry still gives the last step's parameters. A change that reverts within a batch escapes it.
- **The leaders could differ in their decision to chain.** A lockstep total can overflow on one host only. That leader counted the
  next batch as an interruption, the others did not, and the job failed with mismatched calls.

## When it pays
The replay on 64 real machines with 4,096 ranks, one run each:

| Books | Steps a batch | KB that chaining saves a host in a batch | Unchained, s | Chained, s |
|---|---|---|---|---|
| 8 | 512 | 154 | 1.91 | 2.15 |
| 64 (10,000 steps) | 128 | 310 | 3.05 | 2.51 |

The planner chained both, but not 64 books in batches of 64 steps, which save as many bytes as the first row. The model's formulas
put all such batches near a tie, and its inputs were wrong:

- Sizes were rounded to 3/4 of a power of two. About 280 bytes became 384, and about 1,900 became 1,536. There are now four levels
  for each doubling.
- The time of an application was that of the first block after a wait, on the slowest rank. On virtual nodes that gave 3 to 12 µs
  for 8 books and about 6 µs for 64. The mean of up to 32 blocks gives 0.4 and 2.3 µs, once the batches' pages are mapped.

With those inputs 64 books were at the tie instead: three nights on 64 machines chained 1,024, 7,936 and 19,456 steps, and took 5.27,
5.06 and 4.57 s. The model lacked the codec's time, about 2 ns for each encoded byte. With it, three nights chained 19,712 steps each and
took 4.13, 4.31 and 4.01 s, alternating with 4.77, 5.07 and 5.01 s unchained. Eight books are now at the tie, where it does not
matter: 1.68, 1.74 and 1.74 s with 4,608, 16,896 and 18,432 chained steps.

## Left
A fold that is skipped in the first step of a slice voids the earlier slices too, because none of their reports holds a carry.

Every batch still broadcasts the whole carry once. With far more elements than a batch touches, it could carry only those.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The chained tree
In the step loop, a lane needs its **state** in each step: the **carry**, which combines all earlier steps,
followed by the lane's prefix. An ordinary batch returns each step's prefix and total, and every lane computes the carries
itself. A chained batch computes each carry once for the whole job, and returns the states. Its vector has one element for
each step, so a slice is a run of steps. Only a loop with uniform parameters chains, because most ranks get no carry
with which they could check their parameters.

1. The sliced tree gathers at every level. One endpoint, the slice's **owner**, then has the totals of that slice's steps.
2. Each owner combines its totals into one **summary**. The S owners run an exclusive scan of the summaries, with the
   `two-phase` schedule and a radix j of its own.
3. Each owner combines the carry before the batch with the summaries before its slice, and then with its totals one by one. That
   gives each step's carry, on which it calls `get_parameters` to check the prediction.
4. The tree scatters prefixes that begin with the carry. In place of a total, every host gets a **report** of a few bytes,
   with the step's error flags and the result of the check. Only the last valid step's report also holds the next carry.

**Invariant.** After step 2, owner i has the combination of all totals before slice i, so its carries are the true ones if
all earlier steps were folded with true parameters. Every host has all reports, and accepts steps only up to the first that
is not valid. On the way down the carry acts as the input of a rank below rank 0, so the tree's proof applies. ∎

Rank 0's state is the carry, so it repeats the owners' checks, and its parameters count. Every leader also calls `get_parameters`
on the carry in the last report. A disagreement fails the loop with `kMismatch`. For verification, the owner of a
step hashes its next carry, and two owners both hash the carry between their slices.

On one host the lanes take the role of the hosts. Lane j folds slice j of all lanes' inputs, owns that slice, and passes the summary up to it to lane j + 1. Each lane then combines
the carries with its prefixes. That makes about 2 applications on each lane.

With touched elements, a leader sends each part only the elements of its prefix that the part's own total contains. The
way down then carries as many elements as the way up.

| For each step and host, 64 hosts of two lanes, B steps a batch | `sliced-tree` | Chained |
|---|---|---|
| Rounds | 2R − 1 or 2R | 2R + ⌈log_j S⌉ |
| Vectors sent | 3 | 2, and up to 14 / B for the summaries |
| Applications on lane 0 and on lane 1 | 4 and 4 | 2 + about 16 / B, and 2 |

The loop chains a batch if all of the following hold:

- The operator is exact, and the job has several hosts or, without touched elements, several lanes.
- A chained plan fits the round bound, the application bound and the memory.
- The planner estimates that it is faster. It is not for short batches, nor for whole vectors that are mostly the identity, whose
  totals take far fewer bytes than their states.
- The last two windows of steps had no misprediction and no exception. Either discards all later chained steps in flight,
  so the required distance doubles, up to 64 windows, each time that a chain ends within two.

`chained_step_count` in the loop's statistics counts the chained steps. `--algorithm chained-tree` omits the estimate, and any
other named algorithm prevents chaining.
