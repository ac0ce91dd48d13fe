# An option without a value, and files that `--closing` replaced

An independent model tester of trade input found both; a model tester of the operator's tools found the redirection too.

| Case | How it showed | Cause |
|---|---|---|
| Empty option value | `--output=$UNSET --opening=books.csv` ignored the opening books, and wrote to a directory named `--opening=books.csv` | CLI11 takes the argument after `--name=`, so the check for empty values never saw one |
| Closing replaces another file | `--closing /dev/stdout >> history.csv` deleted the history. A typed file with a fifth column was replaced | The path was resolved to the target of the redirection, and a prefix of the header counted as a closing file |
| Piped opening file | `--opening <(cat books.csv) --closing books.csv` replaced the opening file | Only paths were compared |

## Fix
`--name=` is refused before any command runs, except among the arguments of `run`'s program. So is a value that is the
name of another option, which an unquoted `--output $UNSET` gives. Splitting `--name=` into two arguments before parsing
was the first idea, and would have changed the program's arguments.

A file is replaced only if its header and all its numbers are as `--closing` writes them, and if no descriptor of the
process has it open for writing. The check runs again before the rename. A piped opening file is compared with the
closing file by content. Comparing regular files too would refuse `cp closing.csv opening.csv`, whose rerun is safe.

Cost: `--closing /dev/stdout > books.csv` is refused, and so is replacing a closing file that an editor has reformatted.

Tests: `Usage.AnOptionWithoutAValueDoesNotConsumeTheNextArgument`, `ReplayInput.TheClosingFileReplacesNoTypedFile` and
`ReplayInput.TheClosingFileReplacesNeitherARedirectionNorAPipedOpeningFile`.
