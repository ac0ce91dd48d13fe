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
  `docs/internals/algorithms.md`, with no case analysis for the first or last ranks. Allocation folds a lane of 128 ranks through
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

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Counts
The table gives the counts of the busiest endpoint; the next section describes the
algorithms. With a rounding operator, a message can carry up to 2q vectors instead of one. D is
the number of nonzero digits of an interval schedule, which is at most its number of rounds.

| Collective | `--algorithm` | Rounds | Ports | Bytes received | Applications |
|---|---|---|---|---|---|
| exclusive scan | `two-phase`, `circulant`, `doubling` | R | k − 1 | (k − 1)Rm | (k − 1)R + D − 2 |
| | `shift-doubling` (D = 1), `123-doubling` (D = 2) | R or R + 1 | k − 1 | (k − 1)m a round | k − 1 a round, + D − 2 |
| inclusive scan | `doubling`, with `--flat` | R | k − 1 | (k − 1)Rm | (k − 1)R |
| | other interval schedules | as the exclusive scan | | | one more |
| scan with total, all-reduce | `circulant` | R | k − 1 | ((k − 1)R + 1)m | (k − 1)R + D + 1 |
| | other interval schedules | those of the scan + R | k − 1 | those of the scan + m | those of the scan + 1 |
| any | `butterfly` | R | k − 1; 2(k − 1) if blocks are unequal | (k − 1)Rm | kR; (k − 1)R without a prefix |
| any | `tree` | 2R − 1 | k − 1 | (k − 1)Rm | 2(k − 1)R; (k − 1)R without a prefix |
| any | `sliced-tree` | 2R − 1, or 2R | k − 1 | below (3 + (k − 1)/k^(R − 1))m, or 3m | about 2 whole vectors |
| any | `star` | 2R; R = 1 up to h = 128 | k − 1 | (k − 1)Rm | at most 2(k − 1)R; h − 1 if R = 1 |
| reduce | `tree`, without agreement | R | k − 1 | (k − 1)Rm | (k − 1)R |
| any | `binary-tree`, `two-tree` | 2⌊log₂(h + 1)⌋ | 2, or 1 in twice the rounds | 4m | 4; 2 without a prefix |
| any | `linear` | 2(h − 1) | 1 | 2m | 1 |
| any | `all-gather` | ⌈log₂ h⌉ | 1 | (h − 1)m | h − 1 |
| broadcast, barrier | any | those of all-reduce | the same | at most those of all-reduce; 0 | 0 |
| **Agreement adds** | `none` | 0 | | | |
| | `uniform`, blocking: the confirm barrier | R (`circulant`), 2R − 1 (`tree`) or 2 (`star`) | k − 1, with its own k | 0 | 0 |
| | `uniform`, deferred | 0; one barrier after the last call | | 0 | 0 |
| | `uniform`, pipelined | one barrier after the last segment | | 0 | 0 |
| | `survivors` | 0; it uses `all-gather` | 1 | | |

### Hosts with several ranks
The first rank of a lane executes the applications of the whole lane, so statistics count them on that rank.
It folds the inputs (n − 1 applications), and later computes prefix[j + 1] = prefix[j]·input[j] (n − 1, or n for an
inclusive scan). With A_lanes from the table of lane shapes, and A from the table above:

- one rank applies the operator at most 2n + A_lanes + A + 1 times;
- all ranks together at most 2p + h·A + (the lane shape's sum), about 2 a rank when n is large.

### The verifier
The verifier proves a plan correct symbolically. It executes the programs of all lanes together, with rank ranges as
values and a hash of each value's parenthesisation. It checks that operands are adjacent, outputs are complete, every
send has one receive of the same size, no lane deadlocks, every read from another lane is ordered by a signal, no
published slot is overwritten, memory is within its limits, and a confirm barrier depends on every lane. The tests run
it at every p up to 600, at 1,000, 2,049, 3,000, 4,095 to 4,097 and 16,384, on random uneven hosts and placements, and
on mutated plans. A sliced plan is executed once for each slice.

For a chained plan it also proves that each slice has one owner, which has the slice's totals and the summaries of exactly the
earlier slices. Every prefix must begin with the carry, every lane must get the report, and no prefix may be restricted to fewer
ranks than use it. The tests verify the chosen plans for 2 to 70, 1,000 and 1,500 hosts, and after a takeover.
