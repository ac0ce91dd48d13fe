# The cipher and the send path of epoch datagrams

## Problem
A replay step sends two vectors of 1 to 8 KiB in each round. Each is sealed once and opened once, on the critical path.
On loopback a small datagram costs 4.3 µs to send and 1.2 µs to receive, so a cipher at 1.5 GB/s doubles the cost of an
8 KiB message. Every rank can lead its lane, so each of 4,096 processes also pays the cipher's start-up and memory.

All figures are from a 32-core AMD EPYC (family 26) virtual machine that other jobs were using. Each is the best of 25 or
30 repetitions, from one-off probe programs; ranges cover two or three runs.

## Ciphers
Microseconds to seal in place, with a 32-byte header. The set-up column is the first key in a process.

| Implementation (Debian 12) | 64 B | 1 KiB | 8 KiB | 60 KiB | Set-up | Added private memory |
|---|---|---|---|---|---|---|
| libsodium 1.0.18, ChaCha20-Poly1305 | 0.60–0.63 | 1.6 | 9.0–9.5 | 66–69 | | |
| libsodium, AES-256-GCM, precomputed key | 0.20 | 0.75–0.79 | 5.4–5.5 | 41 | 0.07–0.08 ms | 0 |
| OpenSSL 3.0, AES-256-GCM, reused context | 0.40–0.43 | 0.84–0.86 | 3.9–4.1 | 27–28 | 2.3–3.9 ms | 260 KiB |
| libgcrypt 1.10, AES-256-GCM | 0.15 | 0.41–0.44 | 2.4–2.6 | 18 | 0.2 ms | 12 KiB |
| libgcrypt, AES-256-OCB | 0.13–0.14 | 0.22–0.23 | 0.8 | 5.5–6.2 | (both modes) | |
| **libipsec-mb 1.3, AES-256-GCM** | 0.05–0.06 | 0.13 | 0.7–0.8 | 5.3–6.0 | 0.8–0.9 ms* | 204 KiB* |

\* Through its dispatcher and shared library, which the final code avoids.

We expected OpenSSL to win. It is no faster at 1 KiB, only 1.4 to 1.5 times faster above, and its set-up would cost
4,096 ranks 9 to 16 CPU seconds. It is not used.

libgcrypt's OCB is as fast as libipsec-mb from 8 KiB on, but it would be a third cipher for hosts to negotiate.
libipsec-mb produces the same bytes as libsodium, so each host chooses by itself, and a test compares the two at 2,255
sizes. We link four of its entry points from the static archive, and use them where the CPU has 512-bit VAES. The cost is
that its header does not declare these exported functions, so `ipsec_aead.cpp` does. Other CPUs use libsodium; libgcrypt's
GCM would serve them better if the ratio above holds there, which we could not measure.

## The send path
Microseconds to send + to receive one message through `EpochLink` on loopback, in one thread; median of three alternating
runs. Each row adds one change.

| | 1 KiB | 8 KiB, large MTU | 60 KiB, large MTU | 8 KiB, MTU 1500 | 60 KiB, MTU 1500 |
|---|---|---|---|---|---|
| libsodium, `sendmmsg` | 5.1 + 2.0 | 9.8 + 6.9 | 41 + 43 | 30 + 9.8 | 216 + 68 |
| VAES | 4.5 + 1.4 | 5.8 + 2.3 | 12.5 + 7.9 | 26 + 4.7 | 180 + 30 |
| Segmentation offload | 4.5 + 1.4 | 6.0 + 2.4 | 13.3 + 8.6 | 9.4 + 4.8 | 39 + 32 |

`sendmmsg` saves the system call but not the traversal of the network stack, about 4 µs a datagram. With `UDP_SEGMENT`
the fragments of a message traverse it once. Only datagrams of the full size start such a group, so the deliberate
duplicates of a small message stay separate and are lost independently. The kernel refuses the offload on some routes;
the datagrams are then sent singly, which a test forces with `SO_NO_CHECK`.

Receiving at MTU 1500 still costs 0.7 µs a datagram. `UDP_GRO` should remove most of that. It is not built: it needs
64 KiB for every receive slot in every rank that ever leads.

## Decisions without a measurement
- **No replay window in the link.** The ranks of a lane take turns reading one socket, so a window would have to be in
  shared memory. The mailbox has one slot for each fragment anyway, because retransmission creates duplicates.
- **One empty result without a system call** after a short `recvmmsg` batch. Callers wait for readability next, which
  returns at once if a datagram has arrived in between.
- **The rejection notice has a cookie.** The first notice was 4 constant bytes, meant only for error messages. Then the
  agent began to end a rejected rendezvous early, and anyone who could reach its port could have triggered that.

## Fuzzing
Random bytes almost never pass a header check, so the harnesses edit valid datagrams from the production encoders. They
need no seed corpus, and the same code runs as an ordinary test. In three minutes each, the transport (1,073,277 inputs),
view-change (541,209), mailbox (99,486) and retransmission (69,544) targets found nothing. After 81,000 inputs the
rendezvous target found that an unknown algorithm number in an authenticated message ended the agent with an exception.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Datagrams
| | Control datagrams | Epoch datagrams |
|---|---|---|
| Key (BLAKE2b key derivation) | From the job key | From the job key, 192 random bits of the epoch and a key index |
| Cipher | XChaCha20-Poly1305 | AES-256-GCM if all hosts have AES instructions, otherwise ChaCha20-Poly1305 |
| Nonce | Random: 64 bits for each agent and 128 for each datagram | The sender's identifier and a 64-bit counter |
| Added bytes | 52 | 48 |
| Readable header | Protocol version, nonce | Protocol version, nonce, epoch identifier, sending time |
| Defence against replay | A message takes effect only if it contains a random number that the receiving agent drew at its start | Another epoch has another key. Within an epoch, each message names its step and receiver, and has one slot. |

Heartbeats and votes use a key of their own, derived from that of the job's epoch. A replayed vote changes nothing, and a
replayed heartbeat can only make a view change wait longer for a lost host. The record of a finished step loop names the random identifier
of the job's epoch instead of the receiver's number, and has an index, so it takes effect once.

The counter's high bits are the key index. Each sender moves to the next key after its share of 275 GB, which is below
libsodium's limit for AES-GCM.

A restarted process never continues an epoch, and an agent begins each epoch once, so no nonce repeats under one key.
A datagram is authenticated before any
field beyond its fixed header is parsed. The ciphers come from libsodium and, on x86-64 CPUs with AVX2, from Intel's
libipsec-mb. The release build links both into the `rankscan` command, so rebuild it after a security update of either.

An agent answers a control datagram that has another key or protocol version with an unauthenticated notice of 12 bytes,
so that both sides can name the cause. The notice counts only if it echoes 8 random bytes of the rejected datagram. A host
that has received such a notice, and never an authenticated reply, ends its rendezvous after 5 seconds.

`rankscan status` and `rankscan stop` need the job key. A request takes effect only with a token that the agent derives
from the client's address and a secret that it drew at its start. So a recorded request cannot stop a later job.

### Transfers
Hosts coordinate the tasks of stages, and send and read the cells of data sets, over TCP. Each host's server has a random key, which the ranks exchange in an
encrypted call. Both sides begin a connection by sending the protocol version, their best cipher and 128 random bits, to which
the client adds a 64-bit tag made with the key. A key for each
direction is derived from the server's key and both random values, so recorded traffic is invalid on any other connection.
Messages are encrypted in records of up to 120 KiB, with AES-256-GCM if both processors have it, and otherwise with ChaCha20-Poly1305.
The nonce counts the records, and only a message's length is readable.

Copies of the output travel in the same way. Their server has a new key in each epoch.
A request names no path, and can only append verified blocks of the run.

A request names an open data set and pieces of its chunks, but no path. It can append to the set only while that is being written. Both the
server and the reader verify each piece that is read.

| Limit of a server | Value |
|---|---|
| Connections, each with one thread | 256 |
| A request or a reply | A chunk of 16 MiB with its table; 68 MiB at most. Only 120 KiB are allocated before it has begun to authenticate |
| A connection without traffic | It is closed after 60 s |

A connection gets a thread only after its first 32 bytes have shown the key. Until then it waits for at most 2 s among 256
others, of which a new one replaces the oldest, so senders without the key neither delay nor replace a client. At the limit,
a client replaces one that is idle, or one that has not sent its first request or taken its reply within 1 s. Whoever records
a client's first bytes can replay them to occupy a thread for that second. Ranks then ask other hosts, or
wait.
