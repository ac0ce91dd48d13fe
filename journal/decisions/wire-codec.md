# Compressing the loop's messages

## Problem
A host sent about three whole vectors in each step: 24 KiB with 64 books. The night then took 36 s on 64 machines and 27 s on
1,000, so the bytes were the limit, and not the events. Most of those bytes were the zeros and ones of the identity, or the
high bytes of small integers.

## Options
The vectors are those of the generated night with 64 books on 4,096 ranks. Times are for encoding and decoding one map of 128
bytes, from one run on a loaded machine.

| Encoding | A host's total | A prefix | A prefix with the carry | Time |
|---|---|---|---|---|
| Drop the words that equal the identity's (AVX-512) | 52.7 B | 69.7 B | 61.7 B | 12 to 15 ns |
| Also drop zero bytes, with a mask byte for each word (AVX-512 VBMI2) | 33.1 B | 39.2 B | 34.1 B | 23 to 27 ns |
| **A 4-bit code for each differing word (portable)** | 30.2 B | 33.6 B | 28.8 B | 57 to 73 ns |
| LZ4 | 43.1 B | 40.1 B | 32.8 B | 130 to 218 ns |
| zstd, level 1 | 32.4 B | 31.6 B | 26.6 B | 353 to 516 ns |

With 4,096 books, of which a host touches a fifth, its dense total takes 5.1 B a map, against 15.9 B with LZ4 and 6.3 B with zstd.

## Choice
The 4-bit code. It is about as short as zstd at a sixth of the time, and has one implementation for every processor. The
AVX-512 form saves 40 ns a map but sends 3 to 6 more bytes, which cost 100 ns or more at the test cluster's 23 MB/s a host. On a
network that is ten times faster that balance reverses, but either cost is then a few percent of the 2,344 events that a host
folds and applies in a step. Eight of the sixteen codes are values themselves. That matters, because the upper half of a negative
128-bit integer and the zeroed diagonal of a constant map then take no byte.

## Details that were not obvious
- **The identity is not the same bytes on every rank.** Its padding is arbitrary, and so is the value of an identity such as
  `{value, is_set = false}`. A difference from the sender's identity, added to the receiver's, would corrupt real values. Each
  message therefore begins with the sender's identity, encoded against zero.
- **The agent retransmits, and has no operator.** It used to rebuild a message from the lane's slots. The leader now leaves
  each encoding in an outbox in shared memory. Encoding again in the agent would have tied it to the loop's block layout.
- **No flag marks an encoded message.** It is shorter than its values, and a message that is not shorter is sent from the slots
  as before. The first two blocks decide that, so incompressible data costs the encoding of two blocks and no copy.
