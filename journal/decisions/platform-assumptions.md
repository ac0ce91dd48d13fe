# Assumptions about the kernel and the libraries

Sources: Linux man-pages 6.03, the headers of libsodium 1.0.18 and its online manual, the manual pages of Open MPI and MPICH,
and the finalization section of the MPI 3.1 report. The code uses no pidfd.

## Where the code disagreed

| Assumption | Source | Change |
|---|---|---|
| One AES-GCM key lasts for an epoch | `crypto_aead_aes256gcm.h`: at most about 350 GB | All senders shared the key, so 64 hosts at 100 MB/s reached that in a minute. Each sender now moves to the next key after its share of 275 GB |
| A page of the memfd can always be touched | mmap(2): no guarantee without a reservation. fallocate(2) gives one | The pages that the agent needs are allocated when the epoch begins; see below |
| An exit is reported within 20 ms of the closing of the process's sockets | wait(2) promises no such bound. proc(5): `exit_code` in `/proc/PID/stat` | The agent reads the status when the socket closes. The same race had a worse effect: a rank that exited with a nonzero status was not restarted |
| `MPI_Pack` writes the values' bytes and nothing else | `MPI_Pack_size`: only an upper bound, and a packing unit may need more | `MPI_Init` probes it, and otherwise all calls are forwarded. Both MPIs here pass, so the fallback has not run |

### Keys
A key for each sender would need a key expansion for each peer in each rank, and any rank can lead. With a shared series,
a receiver holds the few keys that are in use, and a sender among 4,160 changes its key every 66 MB. A forged key index
costs one derivation into a spare state, and no allocation. A fresh epoch at the limit was rejected: it fails a call.
libsodium's figure is for messages of 16 KB, and ours have up to 64 KB; the 21% margin is not derived from a bound.

### Memory
Strict overcommit is a machine-wide setting, so it was imitated: `memfd_create` was redirected to a small tmpfs in a user
namespace, which also refuses pages at their first access. Four ranks scanned 32 MiB each:

| tmpfs | Result |
|---|---|
| 16 KiB | `connect()` fails on all ranks: "the host is out of memory: fallocate failed for 49152 bytes" |
| 200 KiB | Two ranks get SIGBUS. The other two get the same `kRankFailed`, with unchanged outputs |
| 1 MiB | All four get SIGBUS |
| 200 MiB | Success |

Reserving everything is impossible: the file has about 11 GB for 16 ranks, of which short calls touch a few pages.
Reserving the slots of each new plan would turn the signal into `kResourceExhausted` under strict overcommit only; under a
cgroup limit the kernel kills a process either way. That case, and `vm.overcommit_memory=2` itself, were not run.

The `MemoryLimit` tests lower `RLIMIT_AS` of one process of a running job. Three of them failed at first:

| Who lacked address space | What happened | Now |
|---|---|---|
| A rank, in `create_subgroup()` | It threw, and the others waited for it until their timeout | It tells its agent, and their first call fails at once with the cause |
| A rank, in `recover()` | The others were told only what that rank did next | The same |
| An agent, for its heap | `std::terminate` and SIGABRT | A new-handler prints the cause and exits; the others see a lost host |

If one of several agents cannot map a subgroup's memory, only its own ranks get the cause. The other hosts have the epoch
already, and their first call times out and names that host.

## Where it agreed

| Assumption | Source |
|---|---|
| `FUTEX_WAIT_BITSET` takes an absolute `CLOCK_MONOTONIC` time; any return may be spurious, and callers poll again | futex(2) |
| `F_SEAL_GROW` still permits `fallocate` within the size; SIGBUS beyond the end is excluded by the seals | fcntl(2), mmap(2) |
| `sendmmsg` loses the error after a partial success; the next call begins with the failed message | sendmmsg(2) |
| A UDP error may belong to an earlier datagram, and a full queue drops silently; both count as loss | udp(7), send(2) |
| `IP_MTU` needs a connected socket; `SO_RCVBUF` reads back doubled, overhead included | ip(7), socket(7) |
| Readiness can be spurious, so all reads are non-blocking | select(2) |
| Permissions do not protect abstract sockets, so both sides check `SO_PEERCRED` | unix(7) |
| Descriptors beyond the receiver's limit are dropped silently, and `ETOOMANYREFS` limits those in flight; both give `kResourceExhausted` | unix(7) |
| Closing a descriptor that a child shares leaves it in epoll, so it is removed explicitly | epoll(7) |
| SIGCHLD does not queue, so each one reaps in a loop | signal(7) |
| `PR_SET_PDEATHSIG` follows the parent *thread*; the launcher and the agent start children from their main thread | prctl(2) |
| Nonces must come from counters: the sender and a counter, and no process continues an epoch | `crypto_aead_aes256gcm.h` |
| A message has at most 2^36 - 32 bytes; a datagram has 65,507. The VAES code is libipsec-mb's, and a test compares its output with libsodium's | The same |
| `MPI_Finalize` deletes the attributes of `MPI_COMM_SELF` first, in reverse order | MPI 3.1; MPI 2.1 left the order open |
| Rank 0's receive buffer of `MPI_Exscan` is not significant | `MPI_Exscan` |
| A user's function computes `inoutvec = invec op inoutvec` | `MPI_Op_create` |
| `MPI_Add_error_string` replaces an earlier text, and only for added codes | `MPI_Add_error_string` |

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Shortages of memory
| Shortage | Result |
|---|---|
| An agent cannot create or map the memory (`ulimit -v`, `ulimit -f`), or allocate the pages for agreeing on a failure | `connect()`, `split()` or `recover()` gives that host's ranks the size and the limit. To the other hosts it is a host that does not answer, until those ranks exit. A spare that cannot map the memory of one rank exits at its start |
| An agent cannot allocate private memory | It prints the cause and exits, and the job fails |
| One rank cannot map the shared memory | That rank gets `kResourceExhausted` from `connect()`, `split()` or `recover()`, and the others get it from their first call |
| A rank cannot allocate a call's private buffers | The call fails on all ranks with `kResourceExhausted` |
| The host runs out of pages in a call | The kernel kills a rank, with `SIGBUS` under `vm.overcommit_memory=2`, and the call fails on all others |

### Ports
| Socket | Port |
|---|---|
| The agent | `PORT`. Node 0 fails if another program has it; other hosts take the next free port |
| Each endpoint of each communicator | The first free port above `PORT`, except every 64th, which a later `connect()` may need. A host needs two for each block of its ranks, or two for each rank with `--flat` |
| A rank whose agent publishes no decision in time | The first free port above its endpoint's, until `recover()` |
