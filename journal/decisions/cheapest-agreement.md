# The cheapest pattern that keeps uniform agreement

## Problem
A blocking all-reduce of 8 ranks over sockets sent 88 messages, and a deferred one 24. On one host, the MPI library made a short `MPI_Allreduce` up to twice as slow.
The targets were twice the speed of tuned MPI with a barrier over sockets, no all-reduce slower than MPI's bare one, and no dependent MPI call slower with the library.

## Between hosts, the second phase cannot go
A rank that returns success may die at once. The other hosts must then be able to finish the call without any minority of hosts, and if the operator can fail, none of its
applications may be outstanding. So information travels twice: from the last input to the hosts that hold results, and from those to every rank. That takes at least 2 log₂ h consecutive sends, or one fewer
with a majority instead of all hosts. MPI's bare all-reduce takes log₂ h, and with a barrier as many as we do.

The round bound adds to that if each host has one rank. Eight ranks have 3 rounds for an all-reduce, so one of the two phases is a single round, in which all send to all: 56 + 32 messages, or
11 consecutive sends instead of 6. The 88 messages are thus the price of promise 4 at p = h. With many ranks on a host the bound does not bind.

| Option, 8 hosts of one rank, all-reduce | Rounds | Messages | Consecutive sends | Verdict |
|---|---|---|---|---|
| **Radix 3, and one round of all to all** | 3 | 88 | 11 | Kept |
| Radix 2 twice | 6 | 48 | 6 | Exceeds the round bound |
| A star twice | 4 | 28 | 16 | Exceeds it too, and is slower where the sender pays |
| A star, and one round of all to all | 3 | 70 | 15 | Slower |
| Half of the hosts prepare after the first round | 3 | 60 | 12 | Slower |
| Confirm to a majority only; a view change commits if any member has the total | 3 | 64 | 8 | Not built. It serves only results that are equal on all ranks, needs a repair of the total, and saves a send or two on larger jobs |
| Multicast the confirmation | 3 | 40 | 5 | Not built. Clouds and the test cluster have no multicast |
| Prepare before computing | 1 | 56 | 7 | Wrong: a silent host takes its input with it. `MUTATION_HOST_MAY_BE_SILENT` of `spec/prepare_first.pml` has the counterexample |

Only the first row was run in the library; the others are counts.

### The roofline on loopback
A probe sent the same rounds as plain UDP datagrams of 1,100 bytes, and 96 in the second phase, between pinned, spinning processes. It has no cipher, operator or protocol. Microseconds on an idle machine with 32 vCPUs: for the probe, the median of six runs' p50, and otherwise
the median of three runs' mean. MPI is the faster of Open MPI 5.0.11 and MPICH 5.0.2 over TCP.

| Pattern | Our socket options | No timestamps or GRO | And the DF bit | `sendto`, `recv` | Connected sockets |
|---|---|---|---|---|---|
| 8 ranks, 6 sends | 47 | 42 | 38 | 34 | 31 |
| 8 ranks, 8 sends (a scan) | 49 | 46 | 45 | 48 | 41 |
| 8 ranks, 11 sends (an all-reduce) | 61 | 59 | 57 | 61 | 54 |
| 24 ranks, 12 sends (a scan) | 95 | 93 | 91 | 92 | 81 |

| Ranks, elements | Exclusive scan / Exscan + Barrier | With total / + Bcast | All-reduce / Allreduce + Barrier / Allreduce |
|---|---|---|---|
| 8, 8 | 75 / 87 | 76 / 118 | 88 / 88 / 46 |
| 8, 64 | 107 / 114 | 130 / 156 | 150 / 104 / 59 |
| 13, 8 | 100 / 123 | 110 / 166 | 110 / 133 / 64 |
| 13, 64 | 151 / 141 | 164 / 213 | 193 / 150 / 88 |
| 24, 8 | 125 / 169 | 134 / 228 | 144 / 184 / 89 |
| 24, 64 | 195 / 206 | 237 / 272 | 205 / 213 / 119 |

**Both targets for sockets are missed.** The bare datagrams of the scan take 49 µs where the target is 44, and those of the all-reduce 61 where it is 46. The kernel spends 4 to 8 µs on a datagram. Our own
code has a flat profile, in which the operator is the largest entry with 5%.

Connected sockets would save 15% of the kernel's time, at a descriptor for each peer, other source ports, and a lost datagram after each ICMP error. Turning off the timestamps would save 5%, but congestion control needs them.
Neither reaches a target, and on the cluster, where a message costs 150 µs, they would save under 1%. They were not built.

## On one host, it can
Shared memory outlives a rank, and the agent freezes all lanes, so no input can be lost. A lane of the `all-gather` shape therefore writes its input, prepares, and only then signals. Once all lanes have signalled, the call is committed, and each
folds the inputs by itself. After a decision it skips the wait. The commit rule and the view change are unchanged.

The applications follow the commit, which restricts the operator:

- It must not fail. Even a failure that is equal on all ranks is unsafe, because a view change for another reason could commit the call first.
- The test of a user's `is_exact` throws, so such operators are excluded.
- No timeout can interrupt it. So it is builtin, or the job has no timeout, as under the MPI library's defaults. A measured cost was rejected as the criterion, since an operator can become slow later.

`survivors` also has one phase, but its recomputation would have become part of the default level. Spin checks the plan in 83,786 states, and finds each of six mutations. The verifier has the general rule
that no lane reads a slot which another wrote after its `kPrepare`. The simulator runs such jobs from seed 500,000,000.

Microseconds of an `MPI_Allreduce` of 8 bytes, as the lower quartile of blocks of 100 calls on a loaded machine. Each row compares within itself.

| Change | 2 ranks | 4 ranks | 6 ranks |
|---|---|---|---|
| Prefetch the next entry's input and signal for writing | 1.03 → 0.91 | 1.29 → 1.10 | 1.54 → 1.34 |
| Copy an input of up to 48 bytes into the signal's cache line. **Not kept** | 0.76 → 0.74 | 1.15 → 1.10 | 1.39 → 1.39 |
| Bind the operands' addresses once for each plan and entry | 0.94 → 0.97 | | 1.50 → 1.33 |

We expected the second row to gain most, since it removes two of four dependent transfers. With the prefetch, about half of the time at two ranks is software. It was not tried on 24 ranks.

With the first row, the shape took 1.7 µs on 8 idle cores against 1.9 for `sliced`, and 3.9 against 4.5 on 24. They tie near 256 bytes on 8 ranks and below that on 24, and the cost model's choice was within the noise of the better one at ten points.

### Result
[The last section](#the-mpi-library-against-mpi-alone) has the final figures. That machine lost much time to other tenants in five of six runs, and more under the earlier commit, so we compare each commit with MPI in its own runs. The medians of
preloaded over plain time for an all-reduce of 8 bytes, before and after:

| Ranks | 2 | 8 | 24 |
|---|---|---|---|
| Open MPI | 2.1, 1.6 | 1.05, 0.91 | 1.24, 0.88 |
| MPICH | 1.8, 0.98 | 1.38, 1.06 | 2.0, 1.27 |

**The target for the MPI library is missed** on two ranks of Open MPI, and on many ranks of MPICH. Our guess is that MPICH keeps most transfers within one cache domain, while our lanes ignore the topology.

An exclusive scan of 3 sums on 11 ranks, a size that was not tuned, went from 2.9 to 1.7 µs in C++, from 2.5 to 1.5 in C, and from 6.1 to 5.2 in Python; the earlier commit's least disturbed run had 2.2, 2.2 and 4.0.
With 21 sums, which are sliced, nothing changed beyond the noise.

### Nonblocking MPI calls
`MPI_Iallreduce` took 13.7 µs on 24 ranks, and 3.6 on 8. Each rank's progress thread wakes every 500 µs and preempts its rank, and a call waits for all ranks, so 24 unaligned threads stalled the job most of the time. They now
wake at the same multiples of the monotonic clock. Together with the new shape that gave 6.0 µs, of which the shape explains at most 0.6.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### The MPI library against MPI alone
The table gives microseconds a call in a loop on one host, with a vCPU for each rank and the default settings. Each cell is "MPI alone / preloaded", as the medians of nine alternating launches on
a virtual machine with 32 AMD EPYC vCPUs. The MPIs are Open MPI 5.0.11 and MPICH 5.0.2 with their default algorithms. Launches of one program differ by up to a factor of two.
Bold marks the cases in which the library is over 10% slower.

| Calls | Vector | Open MPI, 2 ranks | 8 ranks | 24 ranks | MPICH, 2 ranks | 8 ranks | 24 ranks |
|---|---|---|---|---|---|---|---|
| `MPI_Allreduce` | 8 B of doubles | **0.545 / 0.78** | 2.02 / 1.88 | 3.97 / 3.48 | 0.763 / 0.73 | 1.78 / 1.86 | **2.69 / 3.23** |
| `MPI_Allreduce` | 320 B of doubles | 1.18 / 0.927 | 4.76 / 2.7 | 8.35 / 4.85 | 0.828 / 0.787 | **1.84 / 2.86** | **3.12 / 4.7** |
| `MPI_Allreduce` | 4 KiB of doubles | 4.77 / 3.29 | 36.1 / 5.86 | 32.8 / 10.5 | 2.34 / 1.48 | **5.23 / 5.97** | 9.76 / 10.3 |
| `MPI_Iallreduce`, `MPI_Wait` | 8 B of doubles | **1.36 / 1.52** | 3.41 / 2.9 | 5.76 / 5.08 | 3.29 / 1.4 | 11.7 / 3.31 | 18.4 / 5.25 |
| `MPI_Exscan`, `MPI_Allreduce` | 768 B, user's operator | 2.51 / 2.71 | 11.3 / 9.19 | 35.6 / 22 | 4.99 / 1.93 | 19.7 / 8.71 | 36.6 / 20.4 |
| `MPI_Comm_dup`, `MPI_Allreduce`, `MPI_Comm_free` | 8 B of integers | **10 / 13.3** | **25 / 29** | **43 / 54.2** | **11.4 / 14.1** | **34.6 / 46.2** | **63.4 / 74.1** |
| `MPI_Exscan` | 8 B of integers | **0.145 / 0.8** | **0.409 / 1.56** | **0.468 / 3.29** | 2.03 / 0.695 | 8.38 / 1.68 | 15 / 3 |
| `MPI_Reduce` | 8 B of integers | **0.178 / 0.768** | **0.524 / 1.51** | **0.76 / 2.32** | 0.857 / 0.66 | 1.96 / 1.3 | 3.19 / 2.54 |

The library loses in these cases:

| Case | Cause |
|---|---|
| Independent short scans and reduces under Open MPI, by 3 to 7 times | Open MPI overlaps consecutive calls, and a call with agreement cannot. `RANKSCAN_MPI_EXECUTE=auto` forwards them |
| All-reduces of up to 4 KiB on many ranks under MPICH, by up to 1.6 times | MPICH's own all-reduce in shared memory is faster |
| The shortest calls of two ranks, by 0.2 µs | The fixed cost of a call |
| A communicator that lives for one call, by up to a third | Creating it takes one more all-reduce |
| Short all-reduces between hosts | Agreement takes a second phase. Over loopback sockets, a native all-reduce of 1 to 8 KiB takes 1.6 to 2.5 times as long as `MPI_Allreduce` over TCP |

The library itself has not been timed on several hosts. It does not use RDMA, so compare both on such a network.

```sh
benchmarks/interfaces/compare-mpi build/release openmpi 24 allreduce:real:512:10000 step:user:96:10000
```
