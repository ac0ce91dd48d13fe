# Two programs of one script combined their inputs

## How it showed
An independent model tester of the clients ran `rankscan run --max-restarts 1 -- sh -c 'first && second'`, and killed a rank in
`second`. The restarted rank ran `first`, and its `connect()` paired with `recover()` in `second`. All ranks got success and a total of
2,001 instead of 3,000. `first; second`, killed in `first`, did the same without a restart.

## Cause and fix
A request to attach said nothing about the program that made it. The agent now notes two things for each connection: how many
other processes have connected since that rank was started, and a hash of the process's command line. Offers carry both, and if
the ranks differ in both, the job fails before the epoch forms.

| Compared | Verdict |
|---|---|
| The count of `close()` calls | Misses the second form, in which nobody has closed anything |
| The count of processes alone | Fails `until program; do :; done`, and a script that skips finished programs after a restart |
| The command line alone | Fails ranks with their own arguments, and scripts that add one after a restart |
| Both | Kept |

That version failed healthy jobs, as an independent model tester of storage found in random kills. A rank that was killed just after `connect()` had its
request read after its exit, and counted as the first program of its successor. A process that has exited no longer counts;
`AProcessThatDiesBeforeTheAgentReadsItsRequestIsNoProgram` fails without that.

## Under another launcher
An independent model tester of these fixes killed one rank's first program together with its agent, under torchrun's variables. The
script's second program started a new agent, which had counted no process, and the job admitted it as a replacement. All ranks got
1,002 instead of 3. An agent that finds such a job already running now uses the membership's generation as its ranks' index, so the job fails unless all
command lines are equal. I first meant to store a hash of all commands in the membership. That would also let a rank with its own
arguments be replaced, which these launchers never promised, and it needed a new stored field.
`ForeignProgramSequence.TheNextProgramJoinsNoRecoveryOfTheFirstAfterItsAgentWasKilled` fails without the fix.

## One command line with two inputs
`program < day1 && program < day2` looked like a retry, so a rank that was restarted in the second run joined it with the first
one's input. This was a known gap of the first fix. The agent now also hashes the paths of each process's standard input and working directory, and counts how
often they have changed between a rank's processes. The job fails if the ranks differ in the count of processes, in that count and in that hash.

| Option | Verdict |
|---|---|
| Add the paths to the command's hash | Rank 0 alone inherits standard input, so every retry would fail |
| Device and inode instead of paths | They differ between hosts, so a script could no longer skip a finished run |
| An earlier exit with 0 marks another program | The script reaps the process, so the agent does not learn its status |
| Compare the environment too | It differs on every rank, and a retry may export its attempt number |

The cost: an offer has two more fields, and a retry on some ranks fails the job if it reads a new pipe or runs in a new directory.
`ARestartedRankJoinsNoRunWithAnotherStandardInput` and `ARestartedRankJoinsNoRunInAnotherWorkingDirectory` fail without the fix.
My first version of them injected no fault, because a second `connect()` counts as a recovery.

That fix failed a healthy job, as an independent model tester of it found: a script that skipped a finished run after a restart, under a launcher
whose own standard input was a pipe or a file. Rank 0 alone inherits it, so the hashes always differed. I had noted that in the table above, and
applied it only to retries. An inherited input now counts as `/dev/null`. `AScriptMaySkipAFinishedRunIfTheLauncherHasAStandardInput` fails without that.

The next tester got 2,001 instead of 3,000 in two more ways. Python's `with open(0)` closes the input before `connect()`, so both runs showed
`/dev/null`; and `program <(cat day1)` has the argument `/dev/fd/63` in both. A closed input is unknown, so it now differs from every other, like a new pipe,
and the descriptors that arguments name count as inputs. Noting the path when the library is loaded would miss an `import` after the read. The cost:
a script cannot retry or skip such a program on only some ranks. `ARestartedRankJoinsNoRunWhoseStandardInputIsClosed` and
`ARestartedRankJoinsNoRunWithAnotherFileAsADescriptorArgument` fail without the fix.

A tester of that fix opened another file between the close and `connect()`, which got descriptor 0 in both runs. SQLite even opens `/dev/null` there.
The library now also notes the path when it is loaded, and sends it in its first packet, whose format is unreleased. Taking any changed descriptor for a closed one would fail
a retry of a program that calls `freopen`. `ARestartedRankJoinsNoRunThatHasReopenedItsStandardInput` fails without the fix.

## Runs that look equal
Each of those fixes made one more difference visible, and the environment, the contents of files and a descriptor that is reused before the library is loaded remained. I had concluded that no complete
fix exists, because the kernel keeps no record of them. But a restart does not need the difference, only the knowledge that there were two runs. A retry follows a failure, whereas a second run follows a process
to which no call has returned one. The agent [now learns that](kill-in-a-later-connect.md), and keeps the hashes of such finished runs. The job fails if a rank has had no epoch since its start, and all other ranks
repeat a finished run.

It must be all of them. A process that is killed has seen no failure either, so its script's retry looks like a second run on that rank.

**Cost.** A script that repeats a command line fails after a restart even if it skips finished runs. So does one that has retried on every surviving rank without a failed call.

**Tests.** `ARestartedRankJoinsNoRunWithAnotherEnvironment`, `...WithOtherFileContents` and `...ThatReopensItsStandardInputBeforeItLoadsTheLibrary`.

A restart no longer needs the special cases of `read_input_paths`. They stay, because only they refuse `program <day1; program <day2` if the first process is killed and its script continues.
The library now reads the path at its load only under `rankscan run`.

## Open: a program that fails before connect()
The same tester ran `first; second`, where one rank's `first` exits at once for a missing file. Its `second` joins the others'
`first`, and the all-reduce succeeds with 1,002. `KnownIssueProgramSequence.AProgramThatFailsBeforeConnectIsNotReplacedByTheNextOne`
shows it. The agent sees exactly the connections of a valid job in which a script gives that rank its own arguments. I considered these, and built none:

| Option | Why not |
|---|---|
| Require equal command lines of scripts | Fails `sh -c 'program input-$RANKSCAN_RANK'` |
| Count each process that loads the library | Misses a program that is absent or fails before its `import`, and counts helper programs that never connect |
| Compare the number of children that each script has reaped | Any command that runs on one rank only would fail a job whose ranks have their own arguments |

A complete fix needs the program to name itself in `connect()`. Until then a script must stop at a failure, with `set -e` or `&&`.

## What remains
[One rule with exit statuses](runs-and-exit-statuses.md) has since replaced the counts above, and that entry lists the scripts that have no fix. Under another launcher each
program has its own agent, so only command lines are compared. The step loops of one process
[now recognise each other](../positions/loops-on-several-connections.md). A job whose ranks have their own arguments now fails if its
script also skips a program.

## Test
`tests/process/launcher/program_sequence_test.cpp`. Its four cases of mixed programs fail without the fix; the four valid ones
pass either way. An offer grows by 17 bytes.
