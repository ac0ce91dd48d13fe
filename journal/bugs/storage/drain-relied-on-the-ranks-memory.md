# A drain relied on what the ranks remembered

Model testers found these, and [the first fix](drain-after-a-restart.md) left them as known issues.

| How it showed | Cause |
|---|---|
| All hosts' ranks restarted, the job wrote another set, and a host with the only copy of the first one exited with 143 | The release covered the sets in the leaders' memory. One flag said whether they knew of any set at all |
| After a restart of its launcher, a host with the only copy of a subgroup's set exited with 143 | The flag for such a set was in the launcher's memory |
| A subgroup's sets and the files of its running stage were never handed over. The host left after 0.6 s with status 1, and the job could then fail | Only the job's communicator saw the drain |

## Fix

Each host has a registry of the job's durable sets (`context/set_registry.hpp`, `job/shared_set_registry`). It is an
append-only log in a `memfd` of the launcher, with a copy in the state directory. A leader registers a set before its stage
returns on any rank.

- In a drain, each leader reads the commit records of the registered sets that it does not know. The existing handover then
  covers them, and needs no case for subgroups.
- The registry has each set's copy count, so the agent can decide for a program that makes only plain calls.
- A subgroup's stage compares its tasks' localities as the job's stages do, and states its own release.
- The launcher's flag, the flag of forgotten sets and the release's `ignores_data_sets` are gone.

The tests are `DrainAfterRestart.*`, `SubgroupDrain.*` and `SetRegistryTest.*`. Reading the rule also showed that the counted
copies released a host although another had just been replaced
(`Policy.TheCountedCopiesReleaseNoHostAfterAnotherWasReplaced`).

## Options

| Option | Verdict |
|---|---|
| A list in the state file | Release 0.4.0 would refuse the new format version, and each vote would write the whole list |
| The agent writes the file | It has no event for a new entry, and a launcher that is killed before its next tick loses the entry |
| Only the file, without the `memfd` | A blocked or unwritable state directory would stop each stage. Now a leader waits 1 s for it at most |
| The commit records in the registry | They can have megabytes, and the state directory may be shared by 1,000 hosts |
| Release the host when the subgroup's stage has ended | Wrong at first. The test's drain ended the epoch before the next mark, and the program repeated the stage without the files, after status 143. A later stage or loop of the job now has to release such a host |

## What remains

- A set goes only to hosts that have named a directory for it. If all of them drain, the job stops.
- A launcher that restarts without its state directory learns its sets from the other hosts. It cannot learn those of a
  subgroup that had no other host.
- The files of a stage that ended before the signal are not protected, in the job or in a subgroup.

## Cost

Each durable set costs each leader one append and one `fdatasync` in the state directory, and each rank has two more
descriptors. The agent makes one `fstat` of the `memfd` in each tick. A drain that used to end at once with status 1 now waits
for a stage or a loop, for up to three fifths of the grace period.

## Results

All 288 cases of the sweep of drains passed, and the new process tests passed 24 times each, half of them with 40 ms for each
`fsync`. 235 campaign nights with 127 drains passed without the checkers' exemptions.

`DrainJob.AReturnedHostGetsRanksWhileADrainWaitsForTheStage` failed once in about 40 runs: the job was complete before the released
host had left, so that host rightly exited with 0. The test's job now runs until that host has exited.

## An unreadable record
A reviewer saw that a host only warned if it could not read the commit record of a set that all ranks had forgotten. If no other host had the record either, the drain gave 143, although the error may pass.
The job now stops instead, as for any only copy that cannot be handed over (`DrainAfterRestart.AForgottenSetWhoseRecordIsUnreadablePreventsARelease`).

That fix was too narrow. A model tester made only the draining host's directory unreadable: the host then seemed to have no partition, and drained with the only copy. A host's report now says whether it has read all
its files. If not, it counts as having every partition of a set that cannot be recomputed (`DrainWithReadError.*`).

## A launcher without its state directory
Unless a stage or loop of the job has begun an epoch since, it forgets the sets of a subgroup that had no other host, and its drain gives 143 (`KnownIssueDrainAfterRestart.ALauncherWithoutItsStateKnowsOfASetThatOnlyItsHostHas`). These options were traced through the code, and none was built:

| Option | Verdict |
|---|---|
| Such a launcher never reports a release | Each host that replaces another has no state, so the ordinary drain after a replacement would exit with 1 |
| The same, only in jobs that have called `split` | The same for each program with a subgroup for each host, although it has no data set |
| The membership's list of committed output gets the set | A launcher's restart counts as a loss of that output, and fails the job |
| A majority stores a flag before the subgroup's stage returns | It is exact. It needs a new field in the stored membership, which release 0.4.0 then refuses, and a vote of the whole job in each such stage |
