# Each communicator above the budget was attached and discarded

**Found by** an independent model tester of [the budget](mpi-attachments-exhausted-address-space.md), which caused it. No release has it.

**Symptom.** Under `ulimit -v` of 8 GiB, 2 MPI ranks duplicated a communicator, reduced and freed it 2,000 times. That was slow, and printed 4,000 lines.

**Cause.** An attachment's size is known only after its creation, and the library did not keep it.

**Fix.** A rank records the size of a discarded attachment by its members, and declines the next creation while that size exceeds the budget. It prints the cause once.

| Version | Three alternating runs on a busy machine, in seconds |
|---|---|
| Without a budget | 0.127, 0.096, 0.023 |
| With the bug | 3.03, 2.20, 1.98 |
| First attempt, which read `/proc/self/maps` for each communicator (a separate series) | 1.40, 1.34, 1.59 |
| The fix, which reads it again only after an attachment was released | 0.209, 0.075, 0.024 |

A cache of refusals without sizes was rejected unbuilt: two threads that exceed the budget only together would have excluded a communicator that fits.

**Cost.** Up to 256 lists of members. If the program raises its limit or closes a communicator of the native API, the refusals last until it frees an attached MPI communicator.

**Test.** `mpi.*.address_budget_repeated_communicators`.
