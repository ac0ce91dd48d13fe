# One verdict for a step whose operator throws

## Problem
The loop turns an exception of the operator into a flag in a block's header, because a speculated step must not fail the
call. It then read that flag from the total alone, and took it to be equal on all ranks. Both were wrong.

- A prefix is not a part of the total. With the inputs 2⁶³ − 1, 1 and −1, one prefix overflows and the total need not, so
  `apply` got uninitialized memory. A replay of eight rows reported a position of 1 instead of 502, with exit status 0.
- In the circulant pattern every endpoint parenthesises the total differently. Only some ranks saw the flag, and their next
  calls did not match the others'.

The replay had also begun to fail where version 0.1.0 had not. A map has 64-bit coefficients, and without the carry in it,
the map of a few large splits overflows long before a book does.

## What a rank knows
| Fact | Equal on all ranks? |
|---|---|
| A value that was computed without an exception | It is exact, by associativity |
| `fold` threw or was skipped; the signals of a batch | Yes: they are sums, extremes and disjunctions over all ranks |
| `get_parameters` or carry·total threw, on a true or an estimated carry | Yes: the same function of the same operands |
| The operator threw in the total | Only if all ranks parenthesise the total alike |
| It threw in a prefix or in carry·prefix; `apply` threw | No |
| Memory ran out | No, whatever the function |

The rule is that **only equal facts select the next call.** A rank that knows something else keeps making the same calls, and
sets `needs_verdict` in its next batch. A lack of memory in a function of the third row ends the attempt at once. If it were
discarded, two ranks could predict different parameters, and one would validate a total that contains the other's wrong fold.

## The mechanism
1. Accepting a step advances the carry, and applying it is separate. A step that a rank cannot apply, and all later ones,
   wait in its **backlog** with their parameters, carries and states. `apply` thus sees exact states only, once and in order.
2. On `needs_verdict`, at a failed total and at the end, all ranks finish their batches and reduce their first failure. It
   is final, or **provisional** if a rank merely lacks a value.
3. For a provisional failure of an exact operator, the step runs rank after rank. That supplies the missing states and carry,
   or a final failure. A rounding operator has one parenthesisation, so there the ranks only collect the message.
4. This repeats until no rank has a backlog. The later steps' scans remain valid, so nothing is scanned again.

A snapshot is taken at the start of a batch, and kept only if that batch's total has no `needs_verdict`, which proves that
every rank had applied all its steps. Every other snapshot follows a verdict. Checkpoints and `on_finish` come from snapshots.
Part files and state logs can extend beyond the last one, but hold exact states only, and readers stop at the checkpoint. A check
that one rank or lane makes needs nothing more: it calls `record_failure`, and the rest follows.

Output repair scans on a subgroup, from a logged state. Any exception there fails the repair, and all ranks then repeat those
steps with the mechanism above.

## Making the total's flag equal
| Option | Verdict |
|---|---|
| Fail the call, and recover | Rejected: 100 ms or more for each mispredicted overflow, and `apply` would run twice without a fault |
| Confirm each batch before it is validated | Rejected: one more round trip in every step of lockstep |
| Fix each batch's length before the previous result, so that a rank without the carry can follow | Not built: it pads batches after mispredictions, and the ranks' predictions must be reset after each exception |
| Never use the circulant pattern for an operator that can fail | Built first. It changed the plan of 133 of 848 batch shapes. The estimate rose by over 2% only for 1 or 4 steps: by up to 25% on loopback and 6.5% on other networks |
| **Chosen: that, except in lockstep** | With one step in flight, the next batches' lengths do not depend on its result. A rank that lacks the total starts them empty, and signals there |

Short windows of an operator that can fail keep that cost, on host counts that suit the circulant pattern. With one port they
use its canonical form, which meets the round bound.

## Rank after rank
A call for each rank would take 40 s for 4,096 ranks at 10 ms a call. Instead one rank computes its successor state, and a
segmented scan continues from it until the next exception. A step thus takes two calls for each range that overflows. With
four large splits among 1,024 ranks it took 0.12 s, on an overloaded machine. Bisection with identities for the ranks outside a
range was rejected, because nothing else relies on the identity being neutral. A vector that is too long for a batch does take
two calls a rank.

That leaves a rank's own fold, whose map can overflow although its books do not. Only the program can fold onto a state, so
it has to promise that with `is_in_place`. A rank relies on that only after state·input has failed; [lane-leader.md](lane-leader.md) has the
checks that were added later. We replayed 600 random files with splits of up to 10⁶, on 2 to 8 ranks, and
compared them with a sequential replay in unbounded integers:

| The sequential replay | Files | Before | Now |
|---|---|---|---|
| Succeeds | 543 | 101 overflowed | All are verified |
| Overflows 128 bits | 57 | All failed, and 15 named its event | All fail, and name its event |

A long vector is scanned by a plain call, whose exception used to fail the communicator. Its operator is now wrapped too, and
the headers are reduced after the vectors instead of before. Like a batch, such a call no longer samples `is_exact`.

## Cost without a fault
Callgrind counted these instructions for a step whose three functions are empty, on one rank. They include the
[work budget](work-budget.md).

| | Before | First version | Now |
|---|---|---|---|
| Default window | 601 | 733 | 607 |
| Lockstep | 3,633 | 3,835 | 3,733 |

In seven alternating runs on an overloaded machine, the median of such a step rose from 67 to 82 ns. The medians of seven
replay configurations changed by −6% to +8%, less than the spread of each.

## What failed
The first version never combined `needs_verdict` in the headers, so the signal was lost. All reproducers and 1,500 simulated
programs still got their errors right, because the verdict at the end of the loop caught everything late. It showed only when
lockstep began to rely on the signal. A test now bounds the steps that run after a failed one.
