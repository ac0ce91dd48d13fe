# Shards

## The problem
A real night reads 72 GB, and every host needed the whole file. In that file a rank's 37 events of one step are 3.6 MB
from its next ones, so each step cost a system call and, from a cold disk, a synchronous read. The step loop doubles
that, because it reads a step once to fold it and again to apply it.

On 64 hosts, one host reads 47 million events, or 1.125 GB, in 64 processes on 2 cores. The test machines' disks deliver
that in 0.9 to 1.5 s, so every 20 ns spent on an event adds another half second.

## Layout
| Option | Requests | Second copies |
|---|---|---|
| One file for each host, in step order | 56 KB for a host, but still 888 bytes for a rank | Only of whole hosts |
| One file for each rank (kept) | As large as we like | Follow each rank's backup host, so a lost host's load spreads over four |

`trade-file.md` had rejected a transposed file because it "could not be reused". That was wrong. A step has one of two
lengths, so the shard and offset of any event follow from a few divisions, and a job of any rank count can read the
shards.

Events keep the 24-byte form of the binary file, with a checksum each. We tried one XXH3 for each buffer instead: 0.98,
0.59 and 0.83 processor seconds against 0.95, 0.69 and 0.91. That did not justify a second event format.

## Reading from the page cache
`benchmarks/input_probe` reads one host's share as the loop does, with batches of 256 steps, on 2 cores of a loaded
machine. Processor seconds, three alternating runs:

| Reader | Seconds |
|---|---|
| A request of 37 events at a time | 3.01, 3.82, 3.44 |
| Three buffers of 4,096 events, replaced in LRU order | 2.32, 2.33, 1.92 |
| The same without a store-forwarding stall | 1.50, 1.22, 1.01 |
| The same, with buffers that grow to span both reads | 0.95, 0.69, 0.91 |

The first row is from another run, in which the second had 2.37, 2.52 and 2.32.

We had guessed 4 ns for checking an event, and measured 14. XXH3 reads 20 bytes as four overlapping words. The event had
just been copied to the stack, and a word that spans two pending stores cannot be forwarded. Hashing the buffer itself
fixed it. The encoder had the same stall since the first version; writing all fields before hashing any cut its user time
for a host's share from 1.74, 1.77, 1.54 s to 1.04, 1.18, 1.21 s. That conversion then takes 0.92 to 1.18 s, where
`dd conv=fsync` of as many bytes took 1.66 to 2.10 s.

## Reading from a cold disk
The first version announced its next 1.5 MiB with `POSIX_FADV_WILLNEED`. On the development machine a cold read then
cost no more than a warm one (1.30, 1.22, 1.23 s against 1.20, 1.27, 1.17 s), and we thought the work done. On 64 real
machines the cold night took 20.8 s, against 10.1 s for generated events. Those virtual machines are slow to touch
memory for the first time, and the page cache took 1.1 GB of new pages for data that is read once.

A shard that is not cached is now read with `O_DIRECT` into reused buffers, by threads that stay two requests of 288 KiB
ahead. Threads, unlike kernel AIO, also read ahead on a file system that refuses direct I/O. Direct reads are slower than
the cache when the data is there (0.81, 0.81, 0.68 s against 0.36, 0.37 s), as it is right after a conversion. So a rank
first probes three random pages with `RWF_NOWAIT`.

## The binary file
For a file that is not sharded, a host's ranks take turns to request the host's part of a later step. Reading a 64th of a
cold file of 150 million events took 0.25, 0.27 and 0.20 s with that, and 0.43, 0.40 and 0.31 s without. No network file
system was available to measure.
