# The processor time of the second copy

## The problem
A night has 600 ns of processor time for a row, and copies 17 to 30 bytes of it. At 6.5 ns a byte that was a quarter of the budget.

## Method
`replay --generate 60000000 --books 64 --steps 400 -n 128` on two hosts of two cores each, with one and with two copies of 444 MB, on one disk and a loopback
interface. Other work loaded the same cores, so the figures are processor times. `perf` attributes the samples of all threads but each process's first to storage.

| Version | Storage threads, one copy | Two copies | The second copy | Whole command, two copies minus one, three runs |
|---|---|---|---|---|
| Before | 0.62 s | 3.26 s | 5.9 ns a byte | 3.0, 2.6 and 3.2 s |
| After the first three changes | 0.48 s | 1.86 s | 3.1 ns a byte | 1.2, 0.4 and 0.8 s |

The changes were not timed one by one. Their shares are from the profiles.

| Change | Effect |
|---|---|
| Streams use AES-256-GCM where both peers have it | ChaCha20-Poly1305 took 2.4 ns a byte for both sides, and VAES takes 0.26 |
| Messages travel in records of 120 KiB, requests and read-backs reuse their buffers, and the catalog verifies in the buffer of its direct read | Page faults fell to 0.07 ns a byte, and clearing new vectors left the profile |
| The leader's threads may use all the host's cores | No processor time. Before, one lane did all copying, and the other waited for it in each batch |
| A verified block is sent from the read buffer | It removes one of five copies in memory and two of five checksums, which were 0.67 ns a byte together |

What remains is mostly the floor: 0.55 ns a byte for TCP on a loopback interface, 0.26 for the cipher, and the direct write and its read-back.

Closing a block after 600 ms instead of 200 ms was tried with blocks of about 150 KB. The storage threads took 1.57 and 1.79 s instead of 2.07 and 2.15 s, which is
0.7 ns a byte. It was not kept: every lost rank or host would repeat 0.2 s more of steps on average.

## The cost of an eviction
With two copies an eviction recomputes nothing, so its estimate dropped that term for such loops. On 64 machines with stolen time, one of four nights then evicted two
hosts, and lost 10 s of 25 to moving input and replacing copies. The term is back for all loops, and the move's cost now includes a fifth of the loop's time, up to 10 s. That
share is from this one night, and the new estimate has run only in the simulator.

## On 64 machines
A tunnel carries their TCP, at about 7 ns a byte, so the bytes on the network cost more than everything above. The copies kept up with the steps there: the disks read and wrote
equal amounts in each second.
