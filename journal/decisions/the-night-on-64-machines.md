# The whole night on 64 machines

## The question for the first cluster
On one machine the night runs from files to an export, but its hosts share a page cache, a loopback network and 32 cores. That leaves open:

1. Does the full night (3,000 files, 4,096 ranks, 64 machines of 2 cores and 8 GiB) finish with the right books, in bounded memory?
2. Which stage is bounded by what: the network, the processor, or round trips?
3. What do `user_loop`, and the night from stored events to two copies, take at that size?

The targets name 64 machines, and the all-to-all traffic, the 3,000 tasks and the tunnel's cost do not appear on fewer.

## The question for the second cluster
The first one showed idle cores in the steps, and a second of fixed cost in each stage. Do the asynchronous read-ahead, the smaller shuffles and direct writes help there, where the
page cache is evicted and fresh pages are costly? And does a window of 512 steps instead of 256 absorb the stalls of single machines? One machine shows none of these effects.

## The question for the third cluster
What does the final code take, three times with default options? Does the time grow linearly from 300 million rows, do 3,000 ranks and uneven files work, and what does a lost
machine cost? On one machine, 16 hosts share memory bandwidth and physical cores, so the scaling from 4 to 16 hosts needs machines too.
