# Calls that were taken for each other

Model testers found these. `LoopState::allocate_call_key` now derives the key of every loop and set from the members, the position and the
name, and `allocate_origin_id` adds the job and the stage. The tests are in `DataSetOrigin`, unless they name another suite.

| Bug | How it showed | Cause | Test |
|---|---|---|---|
| L1 | In `run_stage` or `on_finish`, a second set returned the first one's cells | A nested origin omitted the stage | `EachSetInAStageOrACallbackHasItsOwnCells` |
| L4 | A subgroup got another's cells | The origin omitted the members | `ASubgroupRefusesTheSetOfAnother` |
| L3 | A subgroup's loop returned another's carry | So did the launch id | `ASubgroupDoesNotContinueTheRunOfAnother` |
| L19 | After a return to a mark, the job refused its own nested set | The origin had the count of `restore_mark` calls | `AJobThatReturnsToAMarkReusesItsNestedSet` |
| Observation | Of two sets with equal definitions, other hosts could not read the first | The server knew both by one id | `HostsServeSetsWithEqualDefinitionsFromTheirOwnDirectories` |
| Lead | A repeated `run_stage` refused the sets and runs of its subgroups | Each attempt counted further calls. It now counts from 0 | `ARepeatedStageContinuesTheSetsAndRunsOfItsSubgroups` |
| Lead | Equal stages under successive marks of a subgroup were refused | The position omitted those marks | `TheMarksOfASubgroupTellItsStagesApart` |
| C8 | C and Python could not open two sets | Both calls had the name "open", and a path may differ between hosts | `ARestartedRankOpensTwoSetsWithoutNames` |

Calls of `open_data_set` without a name are now numbered by their distinct paths. A restarted rank that omitted the first would get its result for the second, so the
result has each host's path, and that rank fails: `ARestartedRankThatOmitsACallDoesNotGetItsSet`. A host that was not in the job at the call cannot check that.

## The manifest (L6, L14)
A run's id was a sum over its entries, and the manifest a JSON object, so the entries of one name had no order and only the last was stored. Later entries
of a name are now called `NAME #2` and so on; the ids of all other runs are unchanged. A run of release 0.4 with such entries resumes if the old sum and
the last entry agree. It has stored nothing else of their order.

An added entry that was not UTF-8 was stored with replacement characters, and then differed from itself. Comparing the replaced texts would have made
two Latin-1 names equal, so the stored text ends with a checksum of the bytes. Tests: `RunIdentity`.

## A changed file under an unchanged identity (J18) cannot be seen
A task is an opaque function, and a resume promises not to call it, because the input may have been archived. Take two resumes with equal arguments and
directories, one before and one after the file has changed. All that the library can observe is equal, so it does the same in both, and in the first it must
return the stored cells. The same holds for a loop whose identity omits what it reads. The replay does not have the gap: its identity hashes the files' contents.
