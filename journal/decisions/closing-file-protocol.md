# One protocol for a closing file that late hosts share

**Problem.** Independent model testers of storage and of consecutive nights found four faults in the guard that compared modification times:
[a moved file was recreated](../bugs/night/moved-closing-file-is-recreated.md), [a writer could not be fenced without a listing](../bugs/night/paused-rank-overwrites-a-closing-file.md),
[a stale host failed a later job](../bugs/night/stale-host-fails-a-later-job.md), and [long names failed](../bugs/night/long-closing-file-name.md). A time tells neither who changed the file nor why it is absent.

**Rule.** A host may rename only a file that it staged while its job was running, and a job revokes all staged files before it ends.

1. Each reporting rank stages a file in a hidden directory beside the target, whose name is a hash of the target's. The next collective call proves that the job was still running.
2. It writes the books there, and renames the file to the target. Another collective call follows, so the hosts of one job do not revoke each other.
3. It renames every remaining staged file to a receipt with the hash of the books and the job's identifier. No earlier writer can succeed after that, so it reads the target.
4. If any host has lost its staged file or read other books, all repeat these steps. A stale host cannot, because its calls fail.

A launcher stages a file before it joins the job, for the case that it ends without ranks. With a local path that file is still there, and the launcher publishes it. With a shared path it has a receipt
of its job's books, and writes nothing even if the file was moved. Otherwise it exits with 1. A launcher that joins after step 3 takes the receipts of its job for its own, if the target then has those books.
Each launcher removes its entries when it exits, and the last one removes the directory.

| Option, not built | Why not |
|---|---|
| A permanent marker beside the file | It leaves a file for each closing path, and fences no rename |
| One temporary file with a fixed name | A paused host would rename whatever another paused host has since written there |
| Delete the staged files instead of leaving receipts | A spare whose directory someone has cleaned would exit with 0 without its file |
| Revoke before the rename | A receipt would be false if the writer died between the two |
| Omit the rename if the books are equal | It fixes one fault, and a rerun would keep the old modification time, which `make` compares |

**Cost.**
- While a job of several hosts runs, the closing file has a hidden directory beside it. A killed launcher leaves an entry, which a later job removes after seven days. The directory is writable for whoever
  may write to its parent, by the mode bits. In a sticky directory each user has a private one.
- Each replay makes at least three more all-reduces, and each writer reads its file back. After a recovery at the end, all hosts write their regular files again.
- A stale host's books can be visible between a later job's steps 2 and 4, before any of its hosts exits.
- A host without ranks exits with 1 if the directory of its closing file was removed or was full at its start, although a write might succeed now.

NFS was not tested. Step 3 lists a directory that the same client has just changed, which should invalidate its cached listing.

**Tests.** `BooksReplacement.*`, and the closing files of `LocalDisks.*` and `ReplayOutcome.*`.

## A receipt of an earlier job counted

**Found by** an independent model tester of this protocol, who killed a launcher and reran the job with that host as a spare.

**Symptom.** The spare's old local file had equal books, and was moved after the start. The spare exited with 0 and wrote no file.

**Cause.** A receipt had only the hash of the books. So the killed launcher's receipt looked like one of a job that the spare had joined after step 3.

**Fix.** A receipt also names the job that has left it, and the job's outcome tells each launcher that identifier. Another owner's receipt counts only for
that job. A launcher's own receipt still counts whichever job has left it, because that job confirmed the books after the launcher had started.

**Cost.** 17 more bytes in each receipt's name and in the outcome. A rerun renames the receipts of killed launchers even if its books are equal.

**Tests.** `ReplayOutcome.ASpareWritesItsClosingFileDespiteTheReceiptOfAnEarlierJob`, `BooksReplacement.TheReceiptOfAKilledLauncherDoesNotCountForARerun` and
`BooksReplacement.APausedSpareAcceptsTheReceiptOfARerunWithEqualBooks`.

## A host without ranks in release 0.4.0

A host without ranks at the end, such as a spare, checks its closing file against a hash from the job. After a recovery it also gets the books,
if their file compresses to 16 KiB. Otherwise it recomputes them from the whole input with a sequential replay. It does that for `--verify` too, if no host that has had
ranks has that option. If that fails, for example because it has only some of the files, it alone exits with 1.
It also does so instead of writing a path that has had other books written to it since its start, because a later job may have done that.
It does not recreate a shared file that its job has written, so a script may move that file as soon as any host has exited with 0.
