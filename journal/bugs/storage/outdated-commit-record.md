# Readers omitted what a later job had stored

## Symptom
Two model testers found it (L5, O8). A finished run was resumed on other hosts. If the first directory that a reader named was from the
earlier job, `SavedOutput` and `records --local` silently returned two thirds of the records. In another order they returned all.

## Cause
`SavedOutput` took the first directory's commit record, and counted only the files that it lists.

## Wrong guesses
- **Take the latest record.** There is none: a sequence number orders the records of one directory, and an empty disk starts again at 1.
- **Take the union of all records.** A host that left before the commit has intact blocks that no record lists. And two jobs that both
  start on empty disks give different files the same name.
- **Only `contains_range` is wrong.** The division was too. A range follows the copies of one record, so another job's directory can have
  half of it, and the manual's loop then skips all of it.

## Fix
`find_local_output` selects the record that lists most of the directories' files, with ties decided by content. It believes that record
only for the files of a directory that has the same record. Of any other file it reads the block headers, and verifies the blocks that add
steps. The division treats the result as one further directory, so that a range is present wholly or not at all, and prefers a partition
count that the directories have wholly.

`LocalOutput.*` compares every subset of six directories of three jobs, in two orders, with their blocks. The directories of one finished job
cost no further read.
