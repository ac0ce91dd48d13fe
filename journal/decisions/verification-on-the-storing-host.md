# Verifying events on the host that stores them

It continues [the first design](distributed-verification.md), which remains as the fallback.

## Problem

`verify` took 233 s of a night of 282 s (3 billion rows, 20,000 steps, 4,096 ranks, 64 machines of 2 cores). Each host sent 2.7 GB, and
the cores idled for 52% of the stage. A model tester found the cause: each of up to 1,024 tasks opened a reader, which loaded five blocks
of each of the 4,096 partitions, one request at a time, for a range that covered a part of one block.

## The limit

A host has 47 million events, in 390 MB. The steps' own `apply` takes about 12 ns for an event, which is 0.3 s on 2 cores. A stage with
nearly no work takes 0.5 to 0.9 s on these machines. So the limit is about 1 s if no event moves. If each event crosses the network
once, it is 390 MB at 80 MB/s, or 5 s.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Keep the ranges of whole steps, and read each event once | At least 5 s. Measured only on loopback: 32 ns of the task's thread for an event | Built, as the fallback |
| **Keep the state at each host's first partition in every step** | 62 MB on each host, and no event moves | Chosen |
| The same, with states in a replicated data set, so that the second copy's hosts can take tasks | A host's second copy is on four hosts, so it needs four times the states: 250 MB a host, or 3 s of network | Not built |
| Let the previous host take a slow host's tasks | It needs no further state, but reads 10 million events a second remotely. The median host verifies 45 million | Not built: it pays only against a host that is over four times slower. It is how lost states are handled |
| Compute the boundaries in a first pass, independently of the steps | Two reads, an exchange of at least 20 MB a host, and three stages. With 65,536 books a summary is as large as its events | Not built |
| The sequential rules inside `apply` | No second read, but sparse vectors have no whole state to hash, so the hand-overs would rest on the loop's check | Not built |

The states are hints, as the samples are. A segment runs from one boundary to the next. It adds the hash of its first state and position
to a sum, and subtracts that of the state that the sequential rules give. The first segment starts from the opening books, and the
result's hash is added, so the sum is 0 only if the segments are one replay. A task returns 17 bytes, and no state leaves its host. If the sum
or the digest differs, the fallback runs to name the step and the book, and the job fails whatever that finds.

| Case | What happens |
|---|---|
| A rank dies | Nothing is lost: the states are in a memory file of the launcher |
| A host is lost | Its boundary is missing, so the previous host's segments are twice as long, and are shared as described below. The hosts that take over keep states from then on |
| The longest segments exceed four times a host's share | The fallback |
| A drain | The fallback, because a task that only the draining host can run would delay its release. Measured once: released after 1.1 s of a stage of 4.2 s |
| A resume, on any hosts or ranks | `sample` recomputes the states where the partitions now run |
| 65,536 books with the default steps | 3.1 MB for each of 12 steps |
| More than 8 bytes of states for an event, such as 512 books in the night's 20,000 steps, on at most 64 hosts | The fallback: the events are smaller than the states |

## What each change gains

Four hosts on 3 shared cores, 24 million events, 256 ranks, 2,560 steps; d9b79fb7 and the new code alternately.

| | d9b79fb7 | Now |
|---|---|---|
| `verify` | 26.1, 25.8, 31.9 s | 0.24, 0.37, 0.34 s |
| Sent by the whole job; 322 MB without `--verify` | 24,300 MB | 322 MB |
| `verify` with 65,536 books, 12 million events, 64 ranks | 2.4, 1.7, 2.9 s | 0.38, 0.29, 0.27 s |
| The steps of that job; 4.3, 3.8 and 4.6 s without `--verify` | 3.6, 3.9, 3.9 s | 5.5, 4.7, 4.6 s |
| Rearranging 4,096 partitions from 160 to 200 steps, one host | 13.2, 12.8 s; the job read 3.8 GB | 1.5, 1.3 s; 0.87 GB |

- **The scanning reader** alone gives the last row. It keeps the pieces of the chunks that continue in its next window, so small windows read no byte twice.
- **The states** cost the steps about 3 µs each with 64 books, or 60 ms on one core of each host in the night. With 65,536 books a host's first partition must
  touch every book in each step; the difference above is hardly greater than this machine's noise, but was in the same direction in two of three runs.
- **The sequential rules** went from 13.7 to 10.5 ns an event. GCC had merged the record count and the digest into one vector addition, so each hash's seed
  waited for the previous hash. An event now costs 24.6 ns in all: 10.5 for the rules and the hash, 6.5 to decode, and 7 to read, check and copy.

The whole night on 64 machines, four runs. On that cluster e79b130a took 69 and 70 s without `--verify`.

| Seconds | CPU seconds a host | MB sent a host | Finished: half / 90% / last | User % | Idle % |
|---|---|---|---|---|---|
| 2.5 | 1.9 | 0 | 1.5 / 1.9 / 2.5 | 38 | 47 |
| 2.4 | 1.9 | 0 | 1.4 / 1.8 / 2.4 | 38 | 48 |
| 3.5, beside an export | 2.6 | 1 | 1.9 / 2.5 / 3.5 | 35 | 46 |
| 2.3, beside an export | 2.1 | 0 | 1.5 / 1.9 / 2.3 | 42 | 43 |

## After a lost host

The previous host read all of the lost host's events remotely, which took 14.8 s on 64 machines. Now such a band is divided by steps into a part for each host, and one scatter gives each part's
states to a rank of another host. That host is preferred for the task; the source can still run it. This needs at least 4 million remote events, and twice as many as the states have words.
`BoundaryVerification.OtherHostsShareTheEventsOfALostHostIfThoseAreMany` counts the tasks of each host. One night on 64 machines that lost a host then verified in 2.5 s.
On 3,000 ranks without a fault the stage took 2.0, 1.9 and 2.2 s.

## Wrong guesses

- I expected the resume's `sample` to read as wastefully. It is a step loop, and reads each rank's partitions once. But it runs all steps, also those that
  are not saved and so run again. That costs up to the steps' time without output, and was left.
- I expected to need the samples of all ranks in any case. Without faults nobody needs them, which saves an all-reduce of 2 MB on 4,096 ranks.
- I thought that a shared block plan would make [the comparison of many files](../bugs/data-sets/readers-repeated-their-work.md) linear. It did not.

## What stands in the way

- The last hosts had 15 to 27% stolen time, and a host's share is fixed. They end about 1 s after the median.
- The stage's round trips take about 0.7 s. A host could verify while the output's last checkpoint is committed, since it needs nothing from others. That was not built.
- The fallback has one task for each sample, and every rank holds all samples. With 4,096 books or more it has about ten tasks. On 500 machines it took
  about 35 s.
