# How a job reaches its hosts without ranks

## The problem
An idle host takes part in no call, and learned only the outcome, which has at most 80 KiB. Three bugs followed, all found by model testers:

| Bug | Test |
|---|---|
| Its differing copy of a trade file was ignored, in `replay` and in `convert` | `IdleHost.ItsDifferingCopy*`, `NightWithLateCopy.ItFailsTheJobAlthoughItsHostNeverHasRanks`, `KeptFiles.AConversionFailsForTheDifferingCopyOfAHostWithoutRanks` |
| It needed all trade files to recompute long books, and above 10 million events it exited with 1 | `IdleHost.ASpareWithoutTheTradeFileGetsLongBooksFromTheJob` |
| Under `rankscan run`, it kept a stale export marker, with status 0 | `ExportJobWithSpare.*` |

## Options for the first two
| Option | Verdict |
|---|---|
| Give each idle host a rank before the end | A job of one rank cannot, and it costs a recovery for each spare |
| The coordinator withholds the outcome until the idle hosts agree | The books and the marker are written by then. It would also make a durable declaration revocable, and each finished host's wait for the outcome depend on another's disk |
| The launchers serve a further TCP port | The agents already have an authenticated path to each idle host |
| The ranks wait for a **notice** that their agents deliver | Chosen. The membership and the outcome do not change, and stops, drains and recoveries treat the wait like any other final task |

The ranks publish the files' versions at the first step, so a spare hashes during the steps. They wait before they write the books, and again before they confirm
them, for a host that has joined meanwhile. Long books are part of that notice. The launcher recomputes the books only if it has missed the notice, or for a `--verify` that only it has.
That fallback was first deleted, and a review restored it, because a small night then failed on a host where it had succeeded.

Silence is a count of messages, so a pause of the sender hides no host. Every second retry has no bytes, so a lossy link does not either. The idle host's reads have a deadline
without progress, because its blocked disk would otherwise stop the job (`NightWithLateCopy.ABlockedReadOfItDelaysTheJobOnlyForTheIoTimeout`). `IdleHostNotice.*` tests the state machines.

## Options for the marker
The launcher of `rankscan run` does not know its program.

| Option | Verdict |
|---|---|
| Run the program once more on the idle host | It works under any wrapper, but a script that empties a shared directory first would do so after the job's end |
| Use the directory that the job's ranks have | With `--job-name` it may differ between hosts |
| The ranks of `records --export` put the marker into the outcome, and the launcher finds `--export` in its own arguments | Chosen. It shares the replay's code from there. If a script hides the directory, the host exits with 1 |

## A host that is silent until the others have exited
Such a host gets at most the datagrams that have waited in its socket's buffer. The books of a large night take megabytes, and are then only on the disks of hosts
without a running process. So it cannot get them, unless those hosts wait for it without a limit, and a dead host would then hold every job. It recomputes a small night. Otherwise it exits with 1, says that the job is
complete, and names the remedy (`LauncherWithoutRanks.DoesNotRecomputeTheBooksOfALargeNight`). A host that returns in the seconds
in which the others still announce the outcome could get the books from them; that was not built.

## What it costs
- A replay with `--nodes` has two more all-reduces. With an idle host, each informing agent polls every 20 ms.
- The job waits for a spare that is still hashing ([within bounds](../bugs/membership/idle-hosts-failed-or-hung-the-job.md)), and once for about 3 s for a listed host that is silent.
- A host that joins between the last wait and the outcome has not answered the job, and is not compared.
