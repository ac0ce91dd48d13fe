# `records --check` could not confirm that a run is complete

An independent model tester of the operator's tools noticed that the deployment guide used `records --check` for this, and that it exits with 0
for an unfinished run too. Only the "N of M steps" in its output differed.

The guide now uses `--expect-complete`, which makes an unfinished run an error, also for an export. Without it, `--check` warns on standard error
as an export does. I did not change the status of plain `--check`. Its documented job is to check the saved steps of a running or stopped
replay, and such scripts would fail. The cost is that a script which follows the old guide must add the option.

Test: `RecordsCommand.ConfirmsOnlyACompleteRun`.
