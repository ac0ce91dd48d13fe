# Launch defaults that follow from the program

## The problem
A user's loop stalled for five minutes on a lost host and then failed, unless the job had four options. They could not be defaults of `run`:
a rank that moves to a host without its input can read another file of the same name, and the result is then wrong without an error.

## The fact
Each process has a `Relocation`, which only increases: unknown, allowed from its first stage on, and forbidden from its first other call on.
It tells its agent of each change. The launcher keeps the greatest value of its agents, and chooses the restart limits by it. The coordinator takes the greatest
value of the responding hosts for takeovers, drains and evictions.

That decides only whether a move is tried. Safety is one check in the rank: a membership records that ranks have moved without an option, and while any
is displaced, a call outside a stage fails. So a notice that arrives late, or is lost with its host, costs a failure and never a result.

| Option | Verdict |
|---|---|
| Defaults only while a stage runs | Rejected. A rank that dies between two stages would fail the job |
| Allow them again in a stage after a plain call | Rejected. The new process would have to make that call again, on the other host |
| Move the ranks back before a plain call | Not built. The host may never return, and `--takeover-after never` gives that wait |

One input reaches a stage without a call: a loop takes its initial carry from rank 0, which may have read it from its host's disk. A loop on a data set
therefore requires the same value on all ranks, so that such a program fails in its first run.

## The start
A start without a host is decided while all ranks wait in `connect()`.

| Option | Verdict |
|---|---|
| Start every `run` job after 30 s, and refuse its first plain call | Rejected. An existing program would fail if a host came 31 s late, and would run on a host without its input until that call |
| Let `connect()` return without an epoch, and decide at the first call | Rejected. A rank's number is not final before the first membership, and programs rely on `connect()` to exclude a second copy |
| Remember the previous job's program | Rejected. The first night would differ from all others |
| Only a field of `ConnectOptions` | It is explicit, but the default would be wrong for everyone who omits it |
| The executable's imports, or that field | Chosen. No program of an earlier release imports a stage, so none changes. A wrong prediction meets the same refusal |

Such a job has the replay's rule for a second copy, and not the stricter one of an explicit `--start-timeout`: its stages write the same bytes.

## Idle hosts
The existing request returned whole blocks only, so a spare beside a complete job never got a rank, and returning a block could take the last rank from a spare that had
the needed file. `spread_ranks` returns the blocks first, and then halves the largest host for each host without a rank. Exchanging hosts when each has one rank
was rejected, because two hosts with needed files would replace each other forever.

The simulator's `--stages` runs its fault scenarios with these defaults, and with waits that begin and end at random times. Seeds 1,000 to 2,999 had 20,769 faults and no violation.
