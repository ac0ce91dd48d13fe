# One executor, run by the last rank of each core

## Problem
The replay has 128 ranks on a core of one machine, or 32 on a core of the cluster. The floor probe shows that the cost
there is the context switch: a per-core futex barrier of 4,096 processes takes about 2 ms, which is 15 µs a rank. An
application takes well under 0.2 µs. So every additional wake-up doubles the step, and applications hardly count.

The starting design has two problems with that. Its operator can overflow, so a host is prepared only after the last
application, which each rank makes itself: a blocking call then needs a second wake-up of every rank. And it describes
the shared-memory part and the network part as two algorithms, while the project wants one executor and one verifier.

## Options
1. **A combining tree over ranks; each rank makes its last application.** Two wake-ups a rank for a blocking call with
   a fallible operator. Not built: the floor probe gives its lower bound, 2 × 2 ms.
2. **The agent executes the plan.** One wake-up, but the agent does not have the user's operator code.
3. **Lanes** (chosen). The ranks of one core form a lane. The last to arrive executes the lane's program for all of
   them, the last applications included, and then wakes them. The others only copy in and out. The ranks share the
   core, so serializing their applications costs no time, and their inputs are in that core's cache.

With lanes, shared memory and sockets are two kinds of instruction in one program (`src/plan/program.hpp`), so one
verifier proves the whole call, and a rank with a core of its own is just a lane of one.

The price: the leader of a lane of n ranks makes about 2n applications, so `max_applications` is 256 at 4,096 ranks on
32 cores, where a tree would report 12. The sum over all ranks stays near 2p. An operator must be pure, since another
rank's copy of it may run.

## Freezing a lane, not a host
The design freezes a host with one atomic step. One word for the host would be written by every lane in every step, and
a contended cache line costs 0.28 µs a transfer: 24 lanes would spend the whole budget of a 6 µs call on it. So each
lane has its own word {frozen, prepared step}, which only its core writes. The agent freezes the lanes in turn and
reports the least step. That is safe because a success needs a chain of signals from every lane's successful prepare.
For the same reason a commit needs no guard under `uniform`: it only repeats what the prepares already imply.

## Mismatches that no message reveals
A first version of the rule "commit index = least prepared step" was wrong for mismatched calls. If rank 0 calls an
exclusive scan and rank 1 a broadcast from itself, neither needs the other, both prepare, and the commit index would
make both succeed. So a mismatch carries an `invalid_step`, which the commit index stays below. No rank can have
committed that step, since every signal and message of the confirm chain carries the signature's hash.

## Large vectors and flow control without acknowledgements
A segment is an ordinary step whose plan is synchronizing. A rank that has finished segment i therefore knows that all
ranks have entered it, and so have finished segment i − window. That knowledge frees shared memory and retained
messages without an acknowledgement, and it comes from the plan alone, so all ranks choose the same memory entry. Calls
that are not synchronizing (`--agreement none`) get an inserted barrier when the 32 entries run out, once in 30 calls.
Entries are reused lowest first, so ordinary calls alternate between two and stay in the cache.

## Who drives the socket
This was later measured and reversed: the first rank now leads every step ([working-set.md](working-set.md)).

Small calls use the last rank to arrive: a fixed rank would have to be woken, and then wake the others, which is one
more context switch on the critical path. Pipelined calls use the lane's first rank, because with several segments in
flight two last arrivers would share one socket and mailbox at the same time.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Lane shapes
| `--lane-shape` | Dependent signals | Applications on one lane | Chosen for |
|---|---|---|---|
| `central` | 2 | L − 1 on lane 0 | Few lanes; lanes that sleep |
| `butterfly` | ⌈log_k L⌉ | k a level | Cheap operators that are not element-wise; many lanes |
| `sklansky` | ⌈log₂ L⌉ + 1 | ⌈log₂ L⌉ | Operators with a high cost per call |
| `chain` | L | 1 | Long vectors with a core for each rank |
| `sliced` | 2, agreement included | L − 1 (canonical: 2L), each on one slice | Shorter element-wise vectors on one host, a core for each rank |
| `all-gather` | 1, agreement included | L − 1 (canonical: ⌈log₂ L⌉ more) | The shortest vectors and barriers on one host, a core for each rank |
| `fenwick` | ⌈log₂ L⌉ + 1 | at most 3q | Canonical plans that are not sliced |

- **Sklansky.** After level i, a lane has the inclusive prefix within its aligned block of 2^i lanes: the upper half
  prepends the last value of the lower half. The exclusive prefix and the total are the values of the previous and the
  last lane. So both have a depth of exactly ⌈log₂ L⌉ applications, the least possible.
- **Sliced.** Lane j scans slice j of all inputs, and every lane copies its outputs from all slices. With L slices, a
  lane does the work of one application on a whole vector. Copies cannot fail, so they follow the agreement. In a pipeline, the
  lanes compute one shared total of up to 64 MiB, from which each rank copies its output after the commit.
- **All-gather.** Every lane folds all inputs by itself. A host's shared memory outlives its ranks, so a blocking call is
  prepared as soon as its input is there, and needs no second barrier. The applications then follow the
  commit, so they must neither fail nor outlast a timeout. The shape therefore serves blocking calls with a builtin operator that cannot fail,
  and, in a job without a timeout, those with any rounding operator that cannot fail. The MPI library has such operators.
- **Fenwick.** Each canonical node is computed once, by the lane of its last rank. A lane publishes the nodes of its own
  ranks before it waits for any other lane.

### The straggler summary
The cost is the sampled time for which that rank was late, shared equally among the ranks that were late together. A rank
is named only with at least 10 samples and 5% of the run. A sample is ignored if more than four ranks, or more than half
of the host's ranks, are late. Samples are 50 ms apart, 10 ms with core balancing, and further apart if virtual nodes share
a core, so a short job prints nothing.

In a step loop, the ranks of a core work in turns. A rank is then late only if it has the turn while its core is behind
another one.

### Core balancing
An unrelated busy process on one core would delay every step of the job. The agent therefore migrates that core's ranks
to the other cores. It does so when their lane has been late in about four consecutive samples, and gets under 70% of
the core. They return once the core is at least half idle, which is checked after 200 ms, and after up to 5 s if the
lane is moved repeatedly.

Balancing applies to a host of one endpoint with at least four lanes, whose ranks are bound to cores that no other virtual
node uses. At most a quarter of the lanes are moved at a time. Plans and results do not change. `--no-pin` turns it off.
