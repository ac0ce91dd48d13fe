# One generator for each pattern, over rank ranges

## Problem
Seven collectives, eleven patterns between endpoints, several shapes between cores, any radix, and a canonical form of
each would be hundreds of schedules if each were written out. They also have to match the papers' application counts,
which depend on skipping exactly the applications whose results nobody reads.

## Decisions
- **Generators combine rank ranges, not vectors.** The payload kind decides what represents a range: nothing (barrier,
  count 0), the root's input if the range contains it (broadcast), one vector, or the range's canonical nodes. So no
  generator has code for broadcast, barrier or the canonical tree. A broadcast planned this way is an all-reduce with
  mostly empty messages. It sends more messages than a binomial tree, but it synchronizes, and ranks that disagree
  about the root always receive from each other before they prepare.
- **Static single assignment, then dead-code elimination and slot allocation.** Generators emit every application that
  the invariant names. Elimination alone gave the reference counts for every schedule of the table in
  `docs/algorithms.md`, with no case analysis for the first or last ranks. Allocation folds a lane of 128 ranks through
  two temporaries.
- **Balanced blocks for the butterfly.** With aligned blocks of k^i, a short last block has to serve a full one: at
  h = 65 and radix 2, one endpoint sends 64 messages in a round. Blocks whose sizes differ by at most 1 bound that by
  2(k − 1). The cost is that `butterfly` with `--max-ports 1` exists only for powers of two, and is refused otherwise.
- **The verifier runs the real programs**, not a model of them. It tracks which lanes' starts, prepares and signals
  precede each instruction, so it also proves the claims that agreement relies on.

## Cost of planning
Thread CPU time in µs, mean of 200 calls, scan with total, on a machine that was shared (load average above 200).

| Layout | `choose_plan`, 1 KiB | `choose_plan`, 64 MiB | `build_lane_program`, exact / canonical |
|---|---|---|---|
| 64 hosts of 64 ranks | 11 | 24 to 34 | 8 / 17 |
| One host, 4,096 ranks on 32 lanes | 1 to 2 | 2 to 11 | 14 / 40 |
| 4,096 endpoints | 18 to 22 | 45 to 53 | 4 / 13 |

The planner uses closed-form counts, and a property test checks that they bound the verifier's. Generating each
candidate's programs would have been exact, but takes time proportional to p in each of p processes.

## Not built
A rotating central lane for pipelines. With 16 segments in flight it keeps at most 16 lanes busy, as a chain does, and
it needs L variants and L slots where the chain needs one of each. It was not measured.
