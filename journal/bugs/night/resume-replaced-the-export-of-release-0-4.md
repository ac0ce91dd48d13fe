# A resume replaced every file of an export of release 0.4.0

**Found by** a model reviewer, in the changes since d9b79fb7. No release has it.

**Symptom.** Release 0.4.0 finished a night with `--export`. The same command with `--resume` then wrote all rows again under other file names, and removed
the earlier files. The removal does not spare gathered copies. d9b79fb7 kept every file.

**Cause.** That release has recorded no plan, so its files stay only if the plan gets the same id again. Two changes had altered that id, each by itself:

- The id covers the run's metadata, to which a resume now adds `run_version`. This affected every run.
- A run that is large enough for early files is divided by a grid, and no longer by bytes.

**Fix.** The id omits `run_version`, and a directory with a marker of that release gets no grid. Such a directory has no early files anyway.

**Tests.** `ExportOfRelease04.*`, one for each cause. The earlier test of such exports used only `records --export`, which has no grid and rewrites no manifest.

**Wrong guess.** The grid seemed to be the only cause, until a run of the real release still gave other names with that fix.

## Without a marker
The fix recognised that release only by its marker. A model tester killed it between the publication and the marker: the resume exited with 0 and a warning, and left 30 old files beside 24 new ones, so a query of `*.parquet` would
have counted each record twice. A data file without a recorded plan now selects the old division too, whose names replace those files. The second `ExportOfRelease04` test covers both cases.
