# The state directory

## The problem

An agent kept its membership and its votes in its own memory. After the launcher had restarted the agents of a cut-off side,
they knew nothing of the job that ran on elsewhere, and both sides of the partition exited with status 0. Paxos needs an
acceptor's promise to outlive its process. This entry is about where and how that state is kept.

## Where

| Option | Verdict |
|---|---|
| In the output directory | Rejected. `run` has none, and a replay need not have one |
| Beside the key file | Rejected. Keys are often on read-only mounts, such as a Kubernetes Secret |
| `/tmp` or `XDG_RUNTIME_DIR` | Rejected. A reboot empties them, and a reboot is the case that matters |
| A required option, like etcd's data directory | Rejected. Every existing command line would stop working |
| `XDG_STATE_HOME`, with a name derived from the job | Kept |

The name is a BLAKE2b hash keyed with the job key. In the default directory it covers the rendezvous, because two jobs may
share a key. With `--state-directory` it does not, because a host may rejoin through any running host, and would otherwise
lose its vote just when node 0 is gone.

## Two launchers that want one file

Spares have no node rank, and a shared home directory puts all of them in one place. So a launcher takes the first file whose
`flock` is free. It does not matter which one: a file is a voter, and is used by one launcher at a time. The agent inherits the
lock, so a new launcher cannot load a state while the agent of a killed one still votes with it. That agent dies a moment after
its launcher, so the search waits up to 1 s in total before it skips a locked file. The state also records
which lock file its writer held, so deleting that file cannot give one voter to two launchers.

Recording the machine's name in the file would also protect a file system whose locks are local to each machine. It was
rejected, because a job that Slurm requeues on other nodes would then lose all its votes and need `--force-new-job`.

## Old copies

No protocol can tell a restored backup from a reboot. The file therefore contains its own inode number and birth time, which a
rename and a reboot preserve and a copy does not. The inode number alone is not enough, because file systems reuse it. The device
number is left out, because it can change at a reboot. A snapshot of a whole block device stays undetectable.

sshfs numbers its files again in each mount and has no birth times, so every file looked like a copy after a reboot. SFTP has one time, in seconds, which sshfs also
reports as the change time. Where a FUSE file system's change time follows a modification time that the launcher has set, that time is now the identity, and a random
token in the lock file is that file's. `cp` is still recognised, and so is `cp -p` of a state file from an earlier second. `cp -a` of the directory is not: nothing that sshfs shows differs.
Treating all FUSE file systems so was rejected, because bindfs and others have real inode numbers and change times.

## A write that fails

Voting on with a newer state in memory and an older one on disk is the same as restoring a backup at the next reboot. So a
failed write removes the file, and only if that fails too does the host stop voting. Refusing to run without a writable
directory was rejected: one full home directory would stop every job.

The first version wrote by path, and took a missing directory for a deleted one. A directory that was renamed during a job and
restored later then had an outdated promise with a valid identity. Writes now go through a descriptor of the directory.

## Files of old jobs

Under Slurm each job has another rendezvous, so a job of 1,000 hosts left 2,000 files in a shared home directory for ever.
Deleting a file at the end of its job was rejected: its outcome lets a host that missed the end start a new job. Files without a
membership are deleted after 7 days instead. That is safe at any time, because a host without state is a learner. Each node rank
has a subdirectory, so that 1,000 starting launchers list 14 entries each and not 14,000.

## The launcher's memory

A restarted agent reads the state from memory that it shares with its launcher, whether or not there is a file. It has two
slots and an index, because the agent can be killed in the middle of a write. A `memfd` for each host would need no size limit,
but would double the descriptors of a launcher with thousands of virtual nodes.
