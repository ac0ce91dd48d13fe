# The runbook's list omitted trade files that are symbolic links

**Found by** a model tester of the operator's tools.

**Symptom.** A night exited with 0 and lacked the trades of a linked file. `--trades DIRECTORY` reads that file.

**Cause.** The runbook listed the files with `find -type f`.

**Fix.** It uses `find -L` with `! -type d`, which also lists a dangling link, so that the job names the missing file.

**Test.** `FileListTest.TheRunbookListsLinkedFilesAndNoTemporaryOne` runs the page's command.
