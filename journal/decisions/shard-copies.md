# Copies of shards, and reading them from other hosts

## The problem
A rank could run on only two hosts, because only those had its shard. Killing hosts 0 and 33 of 64 ended the night at
once with "shard is missing", although both would have been back after a reboot. A spare needed all 72 GB, and a slow
host could not hand its ranks to an arbitrary other.

Options without measurements were reasoned about, and not built.

## Where the copies are
The first copy is on the rank's home host, and the second on its backup host, as before. Earlier directories therefore
still match the takeover rule. For the third, ten random hosts of 1,000 include a given three with a probability of
7.2 in ten million, so the risk grows with the number of distinct sets of three hosts.

| Third copy | Sets at 1,000 hosts | Ten random losses lose a shard | Hosts with a lost host's shards | A rack and one more host |
|---|---|---|---|---|
| On another of the four backups | 2,000 | 0.14% | 4 | Can lose a shard |
| In closed groups of three hosts, with each host in two | 667 | 0.05% | 4, not adjacent | Safe |
| An eighth of the ring after the backup (kept) | 4,000 | 0.29% | 8 | Safe |

Closed groups would have moved the second copies, and chunks on scattered hosts cost more traffic
([takeover.md](takeover.md)). The kept rule lets each of eight survivors take an eighth of a lost host from its own disk.

## The server
| Question | Chosen | Rejected, and why |
|---|---|---|
| Its process | A child of the launcher, which restarts it | A thread of the agent dies with that agent, and a flood of connections would use the agent's descriptors. A rank does not exist on a host without ranks |
| Transport | TCP | The datagram transport belongs to an epoch, and input is needed across epochs and from hosts outside them |
| Its address | The agent's port number | A port in the membership would change the wire format and the state file |
| Cipher | ChaCha20-Poly1305 always | AES-GCM needs negotiation, for traffic of about 1 MB/s a rank |
| Connections | Ranks connect directly; 256 threads; idle connections are replaced | A proxy on each host adds a hop, and 1,000 hosts would still exceed any fixed limit during a repair |
| Checks | The server checks the stored checksums, and the rank a hash of the decoded events | Sending the stored checksums costs 4 bytes an event. A checksum of each shard in the manifest is impossible, because a host that converts only its share never sees the others |

## Where the job waits
- **In the read.** The call times out, and the agent kills the waiting rank as hung after 10 s. Each restart counts as a
  crash, so a healthy host would be quarantined.
- **Before `connect`.** The other ranks' `recover` expires first, with a message that names a rank and not the shard. At
  the start of a job, no host's address is known yet either.
- **In `on_start`, on all ranks together (kept).** An all-reduce every 100 ms keeps the epoch healthy, so hosts can join
  and a stop works. A read that has had no host for 1 s throws `RecoveryRequest` to get there. Without a fault this costs
  one all-reduce at the start.

A fetch fails for good only once every host of the job has refused it. Trusting the manifest's list of hosts would end
sooner, but a scheduler can give the machines other node ranks than they had during the conversion. The first version
took that verdict with the host list from before its last round, and a test with a host that joined meanwhile failed.

## The encoding
Bytes an event, in chunks of up to 12,288 events. zstd at level 1 got the stored events with their checksums set to zero.

| Events | Own codec (kept) | zstd |
|---|---|---|
| Generated, 8 books | 6.67 | 9.94 |
| Generated, 64 books | 6.67 | 10.38 |
| Generated, 4,096 books | 7.69 | 11.28 |
| 5,882 real trades of one cryptocurrency | 6.55 | 6.92 |

Nanoseconds an event with 8 books, in three alternating runs on a machine with twice as many busy processes as cores:

| Codec | Encoding | Decoding |
|---|---|---|
| zstd | 89, 94, 90 | 24, 25, 24 |
| Own, which divides and multiplies back to find trailing zeros | 28, 29, 28 | 7.0, 7.3, 6.8 |
| Own, with one multiplication by the modular inverse (kept) | 21, 21, 21 | 8.0, 7.3, 8.1 |

## The cost of remote reads
Four launchers with two cores each on that machine, over loopback; 128 ranks, 96 million cached events, 20,000 steps and no
output. This was before the faster encoder. Seconds, in three alternating runs:

| Ranks of host 0 that read remotely | Seconds |
|---|---|
| None | 1.63, 1.45, 1.28 |
| 8 of 32 | 1.22, 1.63, 1.46 |
| All 32 | 1.46, 2.13, 2.15 |

## Losses that three copies survive

Each host's copies are spread over about eight distant hosts, which are those that would take over its ranks. Choose `--copies` for the hosts
that can fail together. With three copies:

| Hosts that are lost at once, with their disks | Every partition still has a copy |
|---|---|
| Any two | Always |
| Of 64, eight consecutive ones and any one other | Always |
| Of 1,000, ten at random | In 99.7% of all cases |
