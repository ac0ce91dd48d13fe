# All rows of a frequent key went to one task

**Found by** a model reviewer; it was a known issue. Two million rows with one key took 4.1 s, 893 MiB and 172 bytes of disk a row, to
refuse line 3. With `--duplicates skip` they took 9.1 s and 330 bytes.

**Cause.** `fetch` sent each candidate row whole to the partition of its key, and `skip` sent it through a second shuffle. The hashes
of those rows also met in one partition.

**Fix.** A *run* is the new trades of one block with one key and scope, without any amendment between them. `KeyRunFilter` sends its
first two rows and its last. With `refuse` and `keep`, the second decides the outcome. With `skip`, a row that equals the previous one
exactly is removed by an edit that passes through any partition. A run with more different events than the input has amendments, plus
one, must be refused, so its other rows are omitted too. `HashWriter` gives the repetitions within a block a hash that depends on the block.

| Option | Why not |
|---|---|
| Reduce only keys to which no amendment refers, as the review proposed | A block cannot know that, and one cancellation would undo the bound |
| End a run only at an amendment of its own key | A correction of a correction reaches the trade under another key |
| Send only the first two rows | The message for an outdated repetition, and the check of filters, name the last. That check also counts the trades |
| A map of all keys of a block | A file that is given twice has a million keys in a block. A table of 1,024 runs suffices for frequent ones |
| Join a prefix, and repeat the join without a limit unless that fails | Some errors at early rows depend on later rows, and tasks that may run again refer to the layout |

| 2 million rows, 3 cores | Before, one run | After, three runs | After, 200,000 rows |
|---|---|---|---|
| `refuse` | 4.1 s, 893 MiB | 0.3 to 0.6 s, 70 MiB | 0.1 to 0.2 s, 22 MiB |
| `skip` | 9.1 s, 906 MiB | 0.6 to 1.0 s, 102 MiB | 0.2 to 0.3 s, 40 MiB |
| `skip`, and a correction of the key | 7.7 s, 926 MiB | 0.6 to 1.0 s, 94 MiB | 0.2 to 0.4 s, 42 MiB |
| `keep`, and a cancellation of the key | 3.6 s, 907 MiB | 0.4 to 0.5 s, 69 MiB | 0.1 to 0.3 s, 24 MiB |

The disk holds 9 bytes a row, which are the hashes. Spreading those changed no time on three cores; it matters for the longest task of a large job.

**Tests.** `ResourceUse.TheRowsOfAFrequentKey...`, with and without an amendment. `KeyRuns.OmittedRowsChangeNoEventCountOrMessage` compares
random files with their conversion in blocks of one row, which have no runs. All 2,000 seeds of `RANKSCAN_WHOLE_SWEEP=1` agreed; CI runs 80.

**What remains.** The rows that the join needs still meet in one task, which sorts them on disk: amendments, three trades for each
amendment in between, and with `skip` the rows that differ while the night has more amendments than they have events. The join also
remembers each different amendment of one trade. Two million corrections of one trade took 16 s and 489 MiB, and 995 MiB as one chain
of UUIDs (`KnownIssueResourceUse.TheAmendmentsOfOneTradeAreNotHeldInMemory`). A bound needs a further sort of such a trade's rows by their values; it was not built.
