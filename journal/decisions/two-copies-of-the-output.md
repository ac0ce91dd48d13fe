# Two copies of the output, and a commit record

## The problem

Output on local disks had one copy. In 2 of 132 replays under random faults, a host died just after the last checkpoint, and
the others exited with 0 without its records. One disk lost after success took a slice of every step. Each loss also
recomputed that host's whole past, by one of three paths, which needed state logs.

## The rule

An extent is one partition's output of one step. It is saved if the catalogs of `copy_count` machines have it, or that of a
shared directory. `compute_coverage` is a pure function of the catalogs, and the only place that decides what is saved, what
is sent where, what is recomputed, and which sets of hosts the job's outcome depends on. The start of an epoch, a periodic
checkpoint, a drain, a stop and the commit all call it. Steps that have not run yet are gaps whose source is their writer, so
copying new output and restoring a lost copy are one mechanism.

## Who says that a block is durable

| Option | Result |
|---|---|
| The writer, with sync markers, as before | A restarted rank had to copy up to 64 MiB after the last marker, ranks divided orphaned files among themselves, and a replica's writer would have needed all that again |
| The receiver's reply | It says nothing about the device, so the read-back would have been a second bookkeeping |
| **A reader of the device** (chosen) | A block is durable once the leader has read it with direct I/O and valid checksums, and has synchronised its file. Writers keep no state that matters. The same read feeds the sender |

Sync markers, the copy at a restart, and the assignment of orphaned files are gone. A failed write-back needs no special
case: the device does not return the block.

The read-back now follows the write within about a second, instead of following the last step. What the device corrupts
after that is not found by the job; before, the same held for whatever it corrupted after the final read. A change by another
program is still found. The reader cannot tell it from an append, so the writer compares the change time around its own
writes, and any difference makes the job read everything again. On a file system with unreliable times that costs what the
read-back cost before. An only copy was later [given its final read again](../bugs/storage/only-copy-corrupted-after-its-read-back.md).

## Where the server runs

The plan was the launcher's TCP server, which serves shards. But only ranks know the directory, they may have mounts of their
own, and under another launcher there is no such process. So the lowest rank of each host listens, with a new key in each
epoch, on the TCP port with its endpoint's number. The agent only tells it the machine count and whether it is draining.

The price is that a host without ranks is no partner. A subgroup on one machine needs `copy_count` 1, and copies cannot be
moved after their loop has returned. A job of two hosts also failed at its commit although the lost host was back, because
ranks return only if that saves time. The loop now raises `kTooFewMachines`, which makes any such move profitable, and waits
`io_timeout` for it after the last step.

## Smaller choices

- **Blocks, not files, are copied.** A header's checksum is seeded with its file offset, so the receiver seals it again. Whole
  files could not restore one corrupt block, nor convert the blocks of version 0.1.0.
- **A checkpoint pauses the steps for three calls**, in which the leaders exchange their ranges. The signals in the batches
  could carry a flag from each leader instead, but that would have been a second definition of "saved". A checkpoint now has four
  phases with two copies and three with one, instead of two, so a loop with very slow steps saves later.
- **One recomputation path:** all ranks repeat the steps through the ordinary pipeline, which verifies them. The other two
  rebuilt states from logs, and were faster for a single copy. With `copy_count` 1, a lost disk now costs the job's whole past,
  and also the steps since the last checkpoint.
- **Shared only with proof.** The key had included the manifest's change time, which FUSE caches, and all hosts raced to create one
  probe file, for which sshfs reports EPERM. Now each host creates its own name, and looks for those of lower hosts. With
  sshfs and bindfs, 0 of 20 jobs had an error or a needless copy. A false "separate" is harmless: both hosts then list the
  same files, which really are on a shared file system.
- **Direct I/O** follows the agent's count of usable cores, which includes the affinity mask, `--cores` and the CPU quota.
- **A resume without an identity** gets a run id that includes its launch. The earlier files are not deleted, because
  the user asked to keep that run, not to replace it.
- **Ranges in the commit record are those of files.** Their checksum is a sum over steps, so it does not depend on block
  boundaries. Copies are not compared with each other: padding in a program's records, or a resume with a newer record encoding,
  gives different bytes for one extent.

## What went wrong on the way

- Reading only headers at a resume took a block that a power loss had torn for stored. It was found later, and recomputed
  after the last step, with no checkpoint in between. The fault sweep showed it. The first scan now verifies all that follows the
  latest checkpoint.
- Sending each file's newest segment first, so that new steps never wait for a backlog, split every replica into two files even
  without a fault. It now applies only behind 16 segments.
- A durable segment was merged with a later one that was not, which would have turned checkpoints into snapshots.
- `flush_file` reported success for a file that it could not open, which the catalog would have taken for an `fsync`.
- One transient EIO made a block count as corrupt for good. A read is now tried twice.
- Closing a request server slept for 10 ms. That was 14 of the 18 s of one fault sweep, and a part of every recovery.

## Measurements

All are from one machine of 32 cores that other work loaded heavily, with the new code at -O1 and the released version
optimised. They show proportions only. `--generate 30000000 --steps 2000 -n 32`, on four hosts of one core each, with their
directories on one disk; three alternating runs each:

| Version | Stored | Seconds | Processor seconds |
|---|---|---|---|
| 0.3.0, one copy of 64-byte records | 1,954 MB | 1.85 to 2.19 | 3.0 to 3.5 |
| Two copies of 64-byte records, first version | 3,903 MB | 7.0 to 7.6 | 20.2 to 21.1 |
| One copy of delta-encoded records | 437 MB | 1.11 to 1.38 | 3.8 to 4.7 |
| Two copies of them | 874 MB | 2.09 to 2.28 | 6.9 to 7.7 |

The second copy then cost about 6.5 ns of processor time a byte; see [the cost of a copy](cost-of-a-copy.md).

With 64 ranks on 8 hosts and 4 cores, and one host replaced with an empty disk every 3 s, a job of 20 million events took 12 s
and 3 losses; 0.3.0 took 18 s and 5. With two copies of 64-byte records it took 43 s: the copies fell behind, and each loss
repeated many steps. Each figure is one run.

In 30 replays, a host was killed and its disk erased within 80 ms of the first commit record or last checkpoint. All survivors
exited with 0 and had every record. In 28 they also had two copies again; in the other two the job had already ended.

## Size

Storage and repair had 6,596 lines, and `src/storage` has about 6,400. Deleted: the repairs (1,344 lines), state logs, the
part sets and the audit. Added: the catalog, the coverage, the commit record and the replication.

## The transfers of release 0.4.0

Each rank appends the output of each of its partitions to a file on its own host. The lowest rank of a host, its **leader**, reads new blocks back
with direct I/O while the steps continue, verifies their checksums, and sends them to other hosts' leaders. Those append
them to replica files, and read them back too. A host has up to eight such partners. Among more than 16 hosts they lie in
the far half of the node ranks, so that they are in another rack.

If the loop has an `input`, the partners are the hosts that store its other copies. What a partition has appended last with
`append_input` is then not sent: the receiver takes it from its own cell, and compares the block's checksums. If it lacks that cell or has another, it gets all
bytes. Both files are complete in either case, and readers need no input. A replay of `generate_trades` thus sends 1.2 bytes for each record of 10.4.

After each recovery, the leaders exchange which ranges they have, and plan the transfers. They do so again at a checkpoint if one of them lacks
something of that plan. Whatever has too few copies is sent again in the background, from any host that has it. Only the hosts that have ranks count, so **the hosts that have
ranks at the end of a loop hold both copies.**

Once 2 MiB of a partition wait for a disk, all ranks pause between two batches. If a host's copies take more than a second longer than its output, they pause for up to
2 s, so that its loss repeats few steps. The restoration of earlier copies causes no pause. A block is read back again if another program has changed its file.

Each of two copies is written once and read once, and the second crosses the network once. An only copy is read twice. Without a fault, a checkpoint does not pause the steps. The commit takes about
8 calls, and the check after `on_finish` 2.

For each partition, a rank fills one block of 512 KiB while its I/O thread writes another, so output takes about 1 MiB a partition unless one step's
output is larger, and up to 3 MiB while the disk is behind. Beyond 32 partitions the blocks shrink, down to 16 KiB, and a rank keeps the files of 64 open. It also holds the output of about two batches until their states are verified. Where ranks outnumber
the cores that the job may use, the thread writes with direct I/O, because the page cache costs processor time.
A leader reads and sends on up to four threads, and writes received blocks on as many, with a few MiB of buffers each. Every 100 ms a thread sends its new blocks, in one message for each partner.
