# The source layout, and one meaning for each term

**Problem.** The redesigns of release 0.4 left code where it had grown. `src/base` held the state of loops and stages, `src/loop` had 95 files in one
directory, the agent's main loop was in `src/launcher`, and several internal names used a public term for something else. The change had to leave every
behaviour, option, message and stored format as it was, and add no race.

## Directories

| From | To | Why |
|---|---|---|
| 17 files of `base`: `loop_state`, `position_tracker`, `lane`, the scopes and the reports to the agent | The new layer `context`, below `plan` | `plan`, `protocol`, `rank`, `storage` and `loop` all need some of them, so none of those layers can own them |
| `base/{partition_map,padding_hint}`, `base/delta_codec` | `storage`, `loop/block` | Their lowest users |
| 95 files of `loop` | `block`, `speculation`, `lane`, `step`, `recovery`, `output`; 7 stay | The design's three directories had no place for a step's data and callbacks |
| `rendezvous`, `join_client`, `earlier_jobs`, `calibrator`, `job_identity` | `protocol/bootstrap` | |
| The supervisor, the rank processes and the metrics in `launcher` | `agent/supervisor`, `agent/monitoring` | They run in the agent's process. `launcher` has 12 files instead of 38 |

`librankscan_rank.a` has no undefined symbol of `loop`, `stage`, `input` or `storage`, and cannot include their headers. One call still goes upwards at run time:
`recover()` calls `LoopState::finish_recovery`, which a loop has set. `ConnectionHistory` keeps three objects of higher layers as `shared_ptr<void>`.

Two files had a second job: `launcher.cpp` (now also `launch_requirements`) and `shared_region.cpp` (`region_layout`). The longest file is now
`hosted_communicator.cpp`, whose 515 lines are one class.

## Terms

| Term | Keeps the meaning | Renamed |
|---|---|---|
| Record | An output row; the documented commit record | `DurableStore`, `LoopOutcome`, `HostPenalty`, `SharedRankState`, `TurnState`, `MessageDescription`, `VectorDigest`, `StageTiming`, `KeyedCandidate` |
| Program | The user's executable and step functions | A lane's instructions are a *routine*. The process that a script starts is the rank's *connected process* |
| Seal | Encryption, and the kernel's seals of a `memfd` | `finish_block`, `stamp_messages`; an overlay is *fenced* |
| Identity | An operator's, a run's and a job's. All three are in the API or the help text | `FileId`, `CommunicatorDescriptor` |
| Survey | The name of an input stage, which `rankscan status` prints | `PollResult` |
| Verdict | A column of `rankscan plan` | `StepDecision`, `EarlierJobs::CheckResult` |
| Holder, rival | | Owner, assignee, equivalent |

"Schedule", MPICH's word, was the first choice for a lane's instructions, but the interval scan and the exchanges already use it.

## What was merged, and what remains twice

| Job | Before | Now |
|---|---|---|
| A random identifier | 4 functions | `system/random_id` |
| A blocking call on a detached thread | 4 copies | `system/detached_task` |
| Python's `NAME` and `start_NAME` | `define_collective`, `define_exchange` | `define_collective` |
| The partitions of a data set's ranks | Each caller built a `PartitionMap`, which had once carried host weights | `plan_copies` takes the partition count |
| A file | Two classes named `File` | `system/file.hpp`, and `storage::DirectoryFile` |
| Timed I/O | | `storage::IoThread`, and deadlines on the futures of `start_detached_task` |
| Atomic replacement | | Still `Directory::publish_file`, `StateFile`, `StagedFile`, and the export's marker |

The last three rows miss the design's "one of each", because their semantics differ:

- **Files.** `DirectoryFile` can only append, and calls the `FileSystem` that the fault sweeps replace, under a watchdog. `File` calls the kernel, and can overwrite and
  truncate. One class would give the output store the operations whose absence protects it.
- **Executors.** `IoThread` runs tasks in order, runs none after a failure, blocks signals, and waits a second in its destructor. The state writer must try again after a failure,
  and counts a late success. The resolver and the disk monitor must not wait behind a blocked task. On an `IoThread`, each would behave differently under exactly the faults for which it exists.
- **Replacement.** `publish_file` never replaces, and the first writer wins. `StateFile` replaces through a directory descriptor, so that a renamed directory cannot revive old
  votes. `StagedFile` can be revoked by another host. The export's marker is renamed out of a directory that other hosts may remove. They share only the order write, `fsync`, rename, `fsync`.

The `duplicates` tool found 148 pairs in the tree. Five were equal to the letter: the Python one, and four of 7 to 9 lines in tests, which stay. The 60 other pairs in `src`, `apps` and
`bindings` match by shape alone. Two were opened, and share no logic; the rest were not read. The tool missed the copies in the table above, which are shorter than six lines.
A search for code that only keeps old programs running found none; what refers to earlier releases reads their stored data.

Not done: `Formation` is still one class for start, reconfiguration and end; 45 comments still cite the journal, though none in a public header; and
`storage/catalog` and `storage/format` still handle some earlier formats outside `migration/`.

## ThreadSanitizer

It ran 101 tests of the engine and the output store. It now also runs 21 of the data sets' readers, servers and senders, and of the trade parser, the reconciliation and the trade file's
encoders. They take 22 s together, and passed 30 repetitions on four cores and 40 on two, eight at a time. One executable, `thread_tests`, has all 122, so the preset compiles 17 test files instead of 47, but the 118 files of the replay's input.

All 336 unit tests of `input`, `stage` and `replay` ran once under it. Eight exceeded 60 s. Two gave reports, and both are false: the I/O thread of a `CellReader` frees an exception
that the main thread has read. The exception's reference count orders the two, but it is in `libstdc++`, which is not instrumented. A suppression would also hide real reports from that thread, so
those two tests are not selected. `transport_tests` replaces `operator new` and does not link with the sanitizer's runtime; the input tests run its `RequestServer`. No real race was found.

## Lines

At 0c6eac73, with renamed files detected, and counted for the directory in which a file now is.

| Directory | This change: added | Deleted | Since 9d3dbe7: added | Deleted | Lines at 9d3dbe7 | Lines now |
|---|---|---|---|---|---|---|
| `src` | 2,166 | 2,023 | 30,642 | 15,490 | 59,936 | 75,391 |
| `apps` | 75 | 93 | 31,786 | 16,192 | 24,477 | 39,768 |
| `include` | 3 | 3 | 1,225 | 175 | 2,270 | 3,320 |
| `bindings` | 50 | 51 | 2,004 | 731 | 6,303 | 7,576 |
| `tests` | 263 | 217 | 23,948 | 12,834 | 60,885 | 71,999 |

The change did not make the tree smaller: the merges saved less than the new headers and the longer names cost.
