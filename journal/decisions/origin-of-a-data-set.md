# Whose files a data set's are

## The problem
Model testers found four ways to delete a committed or open set, and three to get another call's cells. All had one cause. Files were named,
found and removed by the **key**, a hash of the definition, and two calls with equal counts and task names have equal keys. Options without
figures were rejected by reasoning, and not built.

## The rule
**Each file's name has the origin of its set, and a removal names an origin.** An origin is a hash of the job, the communicator's members, the
stage and the position. The leaders agree on it before they store anything. A new set counts only the files of its own origin, so it never
depends on files that another job may remove. A committed set may also read other committed files of its key, because a chunk's id proves its content.

## Replacing
The new set is written and committed on all hosts, and the old one is removed after that. A crash between the two leaves both records.

| Option | Verdict |
|---|---|
| Rename the new record over the old one | It needs equal keys, and hosts would still differ after a crash |
| A file beside the record that names the replaced set | A host that gets the record by a restoration would lack it |
| **The record lists the origins that it replaces** | Readers ignore those, also on a host that has missed the replacement. Only such a record has version 3, so release 0.4 still reads all others |

A second record of one key has its origin in its name, until the first is removed. The cost is disk space for both sets during the stage.

## The files of a killed job
By the letter of "remove only what you have created", they would stay for ever, and a disk that filled up once would stay full.

| Option | Verdict |
|---|---|
| Remove what has no record in this directory, as before | It removes the open temporary sets of others, and committed files whose record is on another host |
| Remove them after the own commit | The peak doubles after each kill, and a concurrent job can still commit files that are being removed |
| **A claim: an empty file that exists until the commit, with a shared lock of each leader** | An exclusive lock proves that the files are uncommitted and abandoned. A leader takes its lock before it inspects, so it never counts files that are being removed |

Two gaps remain. While the leader of an open *temporary* set is being replaced, nobody holds its lock, and another job that begins a stage in that
directory removes it. The same job's communicators therefore never remove each other's files. And a network file system whose locks are local
to each machine proves nothing about a job on other machines; that job writes the lost cells again, unless the removal falls between its last
inspection and its commit. Uncommitted files of release 0.4 have no claim, and stay.

## A job's own sets
A record of the same job can meet a later call in three ways. Each process remembers the sets that it has had a handle of, and the leaders merge that.

| The leaders know it as | How it happens | The call |
|---|---|---|
| Stored | The program writes two sets into one directory | Is refused |
| Removed | A host missed `remove()`, or its disk is slow | Removes it after its commit |
| Nothing | All ranks have restarted, and the program repeats an earlier call | Writes beside it |

The last needs to know that the record is this job's. The top 24 bits of an origin depend only on the job and the members. That is too weak to
justify a removal, and enough to waive a refusal. A field for the job's id would have changed every record's version.

## Wrong guesses
- The id by which hosts serve a set was first to be derived from the origin. But a restarted rank can count calls differently, and the stage's
  result reaches all ranks anyway. It is now random.
- The enclosing loop's number cannot identify a nested set, because `restore_mark` numbers loops anew and `set_mark` does not. The loop's own key does.

## The sweep
`RemovalSweep` fails, kills, stops or crashes a command at its n-th creation, synchronisation, lock, rename or removal. The directories hold
committed data, and files whose names resemble the product's. With `RANKSCAN_WHOLE_SWEEP=1` all 1,560 cases passed: for each of the four faults, 29 and 30
of a replacement on one machine, 32 on three hosts, 69 of a conversion, and 230 of a replay that converts again. It was written after the fixes, and
found no further loss. A crash can leave a record's temporary file, which no later job removes.
