# One leader speculates for its whole lane

## Problem
Every rank ran the whole loop: it predicted parameters, kept a vector for each step in flight, and chained the carry. The
operator thus ran four times for each rank, step and element: up and down the lane, for carry·prefix and for carry·total. With
64 elements and an operator of 1.6 µs, that was nearly all of a 459 s night. The vectors also limited the window to 64 steps.

## Design
Only the leader validates steps. Before each **turn** it writes orders to lane memory: the steps to apply and to fold, and
the signals of finished batches. Every rank then applies, folds, and starts the same batch. A lane of one rank runs the same code
without turns. Parameters are objects of one process, so an order names the carry that they came from, or says that they repeat.

| `StepLayout` | Used for | The leader's applications for n ranks |
|---|---|---|
| `kInPlace` | `is_in_place` with an exact operator | 3: carry·prefix, the check, and carry·total |
| `kSeparate` | Other exact operators | 2n: the up-sweep, and a down-sweep that starts from carry·prefix |
| `kDirect` | Rounding operators, and lanes of one rank | The canonical tree, and then carry·prefix for each rank |

## What each change gains
One core ran 32 ranks of a program with 64 matrices and 37 Zipf events for each rank and step. These are single runs on an
overloaded machine, so trust the counts more than the times. The costly runs have 300 steps, and the cheap ones 3,000.

| Change | Applications for a rank, step and element | Costly operator | Cheap operator |
|---|---|---|---|
| Before, exact | 3.88 | 3.50 s | 2.18 s; 2.62 s if every element is touched |
| The carry seeds the lane (every element is touched, so nothing is skipped) | 1.97 | | 1.94 s |
| That, and [identities are copied](identity-elements.md) | 0.65 | 0.80 s | 1.59 s |
| In place | 0.07 | 0.16 s | 0.94 s |
| Before, rounding | 3.75 | 3.30 s | 1.99 s; 2.97 s if every element is touched |
| carry·total is shared (every element is touched) | 2.78 | | 2.58 s |
| That, with an exact identity and reused results | 0.99 | 1.02 s | 2.09 s |

With four lanes on two hosts, the counts of the costly runs were 0.71, 0.14 and 1.14.

## A rank that cannot apply a step
| Option | Verdict |
|---|---|
| A private backlog, as before | Impossible in place: the next rank needs this rank's successor state |
| Return to the last snapshot, and skip the steps that a rank has applied | Rejected: it repeats a window for each refusal of the budget |
| **The backlog stays in lane memory, and its rank skips all folds** | Chosen |

No later step can then be accepted, so a backlog is at most one window. The same rule lets a frame take new inputs as soon
as it holds states, so `kSeparate` needs one block for each rank and step in flight.

The leader computes all states of a step when it accepts it, so it knows at once whether one is missing. Only then does it copy the carry
for the [verdict](step-verdict.md).

## Checking the promise
The leader compares the lane's final state with state · lane input, and a difference is a failure like any other. Three cases
needed more:

- **Part files** may extend beyond a checkpoint, and a resume keeps them. A lane's own check does not suffice there, because a
  false `fold` in one lane gives later lanes wrong states that pass their checks. Output therefore stays in memory until a
  batch's signals or a verdict show that all lanes have checked it.
- **The check can throw.** The step then runs rank after rank, but other lanes may have applied it already. So each rank compares
  `fold` on its state with state·input, and the leader compares the two carries.
- **Errors can cancel** inside a lane. Every 128th step checks each rank, for 0.8% more folds. The lane's check is also blind
  while an element's state is the identity, if `fold` and `apply` make the same mistake, such as overwriting it. With an interval of 1
  every state is right by induction, because each rank's `apply` is checked, and state · lane input equals the last one.

## Turns and the work budget
In rank order, one granted `fold` for each rank could exceed the timeout, although concurrent ranks that block would not. The ranks of
such a turn therefore share the leader's deadline, and only the first has a grant. A refusal sets the window to 1, and the lane
uses `kSeparate` for 8 batches, and for twice as many each further time. No other lane notices, because both layouts send one input.

## Costs, and what failed
Peak memory of 256 ranks on 4 hosts with 64 elements, as the sum of proportional anonymous and shared pages:

| | Before | Now |
|---|---|---|
| Exact | 333 MiB | 325 MiB |
| In place, 512 steps in flight | | 723 MiB, when followers still copied each result |
| In place, 256 steps, which is now the limit | | 410 MiB |
| Rounding | 446 MiB | 579 MiB |

In place, lane memory is about 4 MiB of a lane's 35 MiB of shared memory. A rounding operator's states need their own frames, because the prefixes in the engine's memory are read-only.

A lane of one rank pays for orders and slots that it does not need. An empty step took 690 instructions before, 1,220 in the first version,
and 1,070 after trimming. In lockstep it took 3,720, and now 4,660. With the default window, that is about 115 ns a step instead of 55.

The review recovered part of both costs. Times on that machine varied by half between runs, so they are rough.

| Change | Before lanes had leaders | Without it | With it |
|---|---|---|---|
| A turn that only applies, for every 64 KiB of a rank's rounding states: memory of the 256 ranks, 700 steps | 416 MiB | 482 MiB | 434 MiB |
| The same: processor time of 32 ranks on a core, 64 matrices, median of 3 | 1.46 s | 1.60 s | 1.65 s |
| Prefetching the next rank's prefix and state: 32 ranks, 1 matrix, rounding, median of 4 | 1.00 s | 1.29 s | 1.03 s |
| One copy for a short identity vector: instructions of an empty step of 8 integers | 692 | 1,096 | 1,040 |
| The same in lockstep | 3,725 | 4,821 | 4,763 |

An odd distance between the ranks' frames, against cache conflicts, gained nothing measurable. A single rank's remaining 350
instructions have no hot spot: about 185 are in accepting and applying a step through lane memory, 85 in the fold orders, and
45 in copying a batch block by block. Removing them needs a second path for lanes of one rank.

With four batches in flight, one of 700 simulated programs had a timeout without a fault, after a sudden costly `apply`. Presumably
a rank gets a work period for each result without waiting for the others, so a period must shrink before the policy uses four.

An in-place turn walks 2 MiB of blocks with 64 books, which is twice the L2 cache. Dividing it into several shorter turns did not
pay for their context switches. The median processor time of six replays on one core was 1.77 s without tiles, and 1.85, 2.17 and 2.79 s
with tiles of 1,100, 560 and 280 KiB.
