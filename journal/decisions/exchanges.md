# All-gather, gather, scatter and all-to-all

## Problem
Programs that scan also redistribute: a sample sort, a shuffle, a report on one rank. They needed MPI beside the library, and lost the
all-or-nothing outcome there. The counts are variable, each rank knows only its own row and column, and 4,096 ranks on one host are an
ordinary layout. The plans had fixed slots and a segment count that every rank knows before the call.

## Options for the transfer
Only the last was built. The others were rejected by counting.

| Option | Why not |
|---|---|
| An all-reduce of zero-padded vectors, as `split` does | p times the bytes for an all-to-all |
| The encrypted TCP streams of the data sets | h² connections for each communicator and epoch, threads, no simulator, and a dead rank's messages are gone. A paused host could not finish a committed call |
| A sequence of ordinary calls above the engine | No `start_` form, since the second call needs the first one's result; several sequence numbers and timeouts for one call |
| **A pipelined call of the engine, with variable-length messages** | It gets positions, mismatches, loss repair by the agent and the commit barrier unchanged. The engine gained one opcode and a segment count that is known late |

[long-calls.md](long-calls.md) compares its rate with plain TCP.

## The schedule
A receiver's inbox has 32 MiB, and p sources can fill it. A fixed share of it for each source is 8 KiB at 4,096 ranks, which makes one long
block slow. A share of each *block* in each segment is optimal for the links, but costs segments × p on every rank when one rank has much
data. The unit is therefore the stream from a rank to an endpoint: each segment has 1 / N of it, and at least a minimum quota, so that
short streams end early. Streams begin at different destinations; otherwise one rank of a host would do all the copying of a segment.

N needs two global maxima. An all-reduce before the data would add a round trip to every short call, so the first segment carries them, along
with as much data as is safe without them.

## Counts that disagree
If the receivers' counts are wrong, so is N, and an inbox overflows: a timeout instead of an error. So the first segment must detect it. A table
of all counts has (ranks of a host) × p entries, which exceeds the inbox at 16,384 ranks on 64 hosts. A sum of hashes has 8 bytes. Only after
a difference do the ranks exchange their counts, through the same code. A rank that finds no difference must still not enter the commit barrier:
if the host that does find it is lost, the others would commit a call without data. The simulator sweeps that case.

## Shared memory
With a stride of 1 MiB, each of 4,096 ranks on a host would need page tables for 4,096 slots: 32 GB for each entry. So the slots of an endpoint
sum to at most 16 MiB, and to 1 MiB in the first segment, and one leader writes a directory that the ranks scan.

A wrong first design: the slot of 1 MiB also limited a host with one rank to messages of 8 KiB on 64 hosts. Wide slots, in the lane's spare memory, allow 32 KiB.

1,024 ranks on 6 cores of a loaded machine, median of 3 to 10 calls, in ms:

| Bytes of the long buffer | Layout | All-to-all | All-gather | Gather | Scatter | All-reduce |
|---|---|---|---|---|---|---|
| 8 KiB | One host | 36 | 12 | 2.9 | 2.9 | 1.8 |
| 256 KiB | One host | 106 | 28 | 2.8 | 2.9 | 19 |
| 8 KiB | 16 virtual nodes | 24 | 13 | 5.2 | 4.4 | 3.9 |
| 256 KiB | 16 virtual nodes | 172 | 31 | 4.1 | 4.4 | 44 |

## Not built
- Forwarding patterns (Bruck) for short blocks between hundreds of hosts. They send each byte log h times, or need the agent to resend from the mailbox.
- Reading another process's memory, as MPI does on one host. It would save one of three copies, and needs the permission to trace.

## Checks
15,000 simulated seeds (67,543 epochs, 40,603 faults) found no violation in the first version. One process test was wrong: it started the call
before the rank killed itself, and the call could complete within its start.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Exchanges
The blocks of one rank for one endpoint are a **stream**. The first segment carries the start of every stream, so a short call is
that segment and a confirm barrier. It also tells all ranks the most bytes that any rank has left and that any endpoint receives,
from which they compute the number N of further segments. Each of those carries 1 / N of every stream, so all links are busy for the
whole call, and no inbox overflows however uneven the counts are. The shared memory is bounded; it does not grow with the counts.

Every rank adds a 64-bit hash of (source, destination, count) to a sum for each block that it sends, and subtracts one for each that it
expects. The first segment carries the sum. If it is not zero, the ranks exchange their counts instead of their blocks, to name the two ranks.

A rank's own work is proportional to its blocks and bytes: constant on a rank of a gather or scatter other than the root, and otherwise
O(p) beside the copies. A short all-gather between hundreds of hosts is slower than an all-reduce, which sends O(log h) messages from each.
