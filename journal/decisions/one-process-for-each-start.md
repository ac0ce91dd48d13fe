# One process connects for each start of a rank

## The problem
A rank's script could run several programs, and retry them. The agent decided from a process's arguments, standard input, directory,
environment and predecessor's exit status whether it was a retry or another run. That took 13 flags and a file in `$TMPDIR`
([history](../bugs/processes/runs-and-exit-statuses.md)). Four ways to mix two runs with status 0 remained, because each made the same processes and
messages as a valid job, and four more ways to fail a valid one. Exit statuses also needed Linux 6.15.

Four further inferences gave wrong results:

| Inference | Counterexample |
|---|---|
| No launcher's variables, so this is a job of one rank | `rankscan run -n 3 -- env -i ./total` printed the total 1 three times |
| A restarted rank 0 can go on with what is left of a pipe | `echo 1000 \| rankscan run` gave 2 instead of 1,002, after a warning |
| A program ends with its launcher | Under a wrapper it survived SIGKILL of the launcher and the agent |
| Hosts with one command belong to one job; a path is a host's own unless most hosts share it | Two nights that differed in a variable, or in `/disk-$I/DAY`, combined their inputs |

## Decisions

### A second process fails the job
The agent admits one process for each start. It compares the process identifier and a random number from the process's memory, which
tells an `exec` apart. The refusal does not depend on the script's status, nor on an earlier `declare_job_complete()`.

Under another launcher no agent outlives the program, so something else must remember the first process.

| Option | Result |
|---|---|
| Record the launcher's job identifier, and refuse it once finished | Rejected. Kubeflow has none, torchrun's default is `none`, Open MPI 4 derives its own from a process identifier, and Slurm repeats its own after a requeue. Valid jobs would be refused |
| Key the record by the program's parent, as the earlier file did | Rejected. Under `timeout` each program has another parent |
| Key it by the outermost ancestor whose initial environment has the rank's placement | Chosen. That is the process which the launcher started, under any wrapper and any launcher, and a new start is a new process |
| Keep an agent alive until that ancestor exits | Not built. It needs a process for each host, which a launcher may kill or wait for |

The record is an empty file in `/dev/shm`, created with `mknod`, so the test and the claim are one atomic call. The first rank of a host
removes the records of exited processes; if each rank did, 4,096 local ranks would read `/proc` 16 million times.

### Programs are compared
`first || fallback` connects one process and passes every fault-free test, so an epoch also needs one program on all ranks. The default
is the command line. That refuses scripts which give ranks their own arguments, but at their first start, and `RANKSCAN_PROGRAM` states that
they belong together. Comparing only the executable would miss two scripts of one interpreter, and my first version, which compared only its file name, missed `v2/program || v1/program`. A command line that ends with the
launcher's command, or the reverse, counts as that command: no script has chosen it, and `--job-name` lets it differ between hosts.
An offer then carries no text at all.

I planned to compare connection counts in the offers too. That would fail a restart during the second `connect()` of a program, which
works when the restarted rank gets the results of finished loops. Connections therefore count in the rank's position instead.

### The kernel kills a program with its agent
The agent holds the write end of a pipe, and the program sets `O_ASYNC` and `F_SETSIG(SIGKILL)` on the read end. It works on a stopped process.

| Option | Result |
|---|---|
| One pipe for all ranks | Rejected from reading `pipe_release`: older kernels signal all readers whenever any end is closed, so one rank's exit would kill the host |
| The rank creates the pipe and sends the write end | Rejected. Descriptors in flight count against the sender's limit, usually 1,024, for all processes of the user |
| A pipe for each program, from the agent | Chosen. The agent's own child needs none while it still has `PR_SET_PDEATHSIG`, so an unwrapped job uses no further descriptor |

The first process of a PID namespace ignores that signal, so only there a thread waits for the pipe.

### Lost input blocks instead of ending
The launcher cannot see whether a rank has read a pipe, and under `ssh`, `srun` or CI nearly every job has a pipe that no rank reads.

| Option | Result |
|---|---|
| Never restart rank 0 if standard input is a pipe | Rejected. It would disable recovery in those environments |
| Relay the pipe, and count the bytes | Rejected. A relay consumes input that no rank wants, so `while read night; do rankscan ...; done` would skip nights. It also says nothing after host 0 is lost |
| Give a later start a pipe that stays empty and open | Chosen. A program that does not read is unaffected. One that reads cannot continue, and the agent finds it in `/proc/PID/syscall` within 250 ms and names the cause |

It covers inherited pipes other than standard input, and a rank 0 that moves to a host whose standard input is `/dev/null`.
An inherited file is opened again at its first offset; a restarted rank used to find it at its end.
The cost is a needless failure if the earlier process had not read yet.

### A lost environment is found through the ancestors
`env -i` replaces itself, so no process keeps the variables, and a wrapper may close an inherited descriptor. Before it forms a job of one
rank, `connect()` looks for an ancestor with a launcher's variables or the name of a launcher's process.

### A completed job's identity is not accepted again
The rule for local paths is gone: commands are equal, or the job has a `--job-name`. Each host also records the identities that it has
completed, and refuses them. Two nights with one command thus fail in their first fault-free sequence.

| Option | Result |
|---|---|
| Require `--job-name` with `--nodes` | Rejected. It breaks every command, and a constant name would be as ambiguous as before |
| Compare environments | Rejected, as [before](../bugs/processes/job-identity.md): schedulers set variables that differ on each host |

The replay is exempt, because its identity has the fingerprint of its input.

## What stays undecidable
- `DAY=1 ./program || DAY=2 ./program`, where the first fails on one rank before `connect()`. It equals a job whose ranks have their own input.
- Two jobs that run at the same time with one key, rendezvous and name or command. The second's hosts equal replacements.
- A script that exports the rank's variables itself and starts two programs. It equals a launcher that starts a job again.
- A majority that loses or rolls back its state behind a partition equals a first start ([details](../bugs/membership/second-job-after-a-majority-lost-its-state.md)). It is outside the fault model.

## Size
The change deleted 1020 lines of source and added 1023. Most new lines serve the four further inferences and the other launchers.

## Details, as of release 0.4.0
The manual stated these until it was shortened.

### Other launchers
`Communicator::connect()` recognises these launchers, with any placement of ranks. `torchrun` may run inside any of the
others, and `mpirun` or `mpiexec` inside Slurm. Otherwise the variables of two launchers must give the same rank and size,
or `connect` fails and names them. Variables that describe a job of one rank, such as an exported `WORLD_SIZE=1`, yield to
a launcher with more ranks. `connect` fails under a launcher that does not describe the placement, such as `mpiexec -pmi-port`.
Ranks of `mpiexec` that have their own PID namespaces need a `RANKSCAN_RENDEZVOUS` that no other job uses, even on one host.
So do ranks whose wrapper closes `PMI_FD` and detaches them, as `setsid -f` does.

A program may call `connect()` several times, equally often on all ranks. Each call has its own agents. The second uses the
rendezvous port plus 2048, and later ones the following multiples of 64, in a cycle of 32 that skips the ports of open
communicators. So a job on several hosts can have 32 open besides the first, and all ranks must keep the same ones open.

One program for each rank holds here too, except with a bootstrap, whose all-gather chooses the processes.
`connect()` fails in a second process, and the launcher decides what that means for the job. A start of a rank is the outermost ancestor
that was started with that rank's variables, and an empty file in `/dev/shm` records its program. A program with its own rendezvous
belongs to another job. A script that sets the rank's variables itself is the launcher, and must give each job that it starts its own rendezvous. A wrapper that hides the ancestors
hides a second process and a lost environment too: a new PID namespace with its own `/proc`, or one that detaches the program, as `setsid -f` does.
