# Five leads that the second set of testers had left

**Found by** model testers, who [listed them](../../decisions/testing-the-fixes-of-0.4.0.md) without a script.

| Lead | Result | Cause | Fix | Test |
|---|---|---|---|---|
| A closing file is removed before the job's end | Status 0 without books | The confirmation accepted a missing file, as a late launcher must after a script has moved it | Only that launcher accepts it. The ranks write the file again | `Night.AClosingFileThatIsRemovedBeforeTheEndIsWrittenAgain` |
| Two jobs with different rank counts begin one night | In 12 runs, both failed once, and `events` had two sets 5 times. No books were wrong, and each resume succeeded | A new job replaced any set in `events`, also one that the other had committed since its start | A job with one launcher replaces only if the directory had events or a run at its start | `ConcurrentReplay.*` |
| Events of release 0.4.0 are reused without a notice | As stated, and also for its converted files | Only inputs of 0.3 had a warning | A warning. The saved records are those of the stored events, so a resume cannot convert them again | `StoredFormats.AnInputGetsTheWarningOfItsConverter` |
| A trade is reversed by two keys | See [reversals](../input/reversals-across-nights.md) | | | |
| `MPI_Request_get_status` and a later wait both call the error handler | No bug | Each function that returns the error calls the handler. MPICH does the same without this library, for a truncated receive and for a generalized request | | |

**What remains.** A removal after the confirmation is a removal after the job, as far as any process can tell. Two jobs that commit at one instant still leave two sets, which a resume accepts.
With `--nodes`, a late host may bring an old set, so such a job still replaces any (`KnownIssueConcurrentReplay`); a second job on the same rendezvous address is refused before that.

**Rejected.** A lock on the output directory: a paused launcher of an earlier job would then block the resume.
