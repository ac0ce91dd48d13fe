# `--closing` replaced a dangling link, and refused a new output directory

An independent model tester of the operator's tools found both. The tests are `Destination.*`.

**The link.** `weakly_canonical` resolves only the part of a path that exists, and a link without a target does not count. The books
were renamed over the link, with status 0. The last component is now followed until it is no link. A cycle, or a target in a missing
directory, is refused before the replay starts.

**The directory.** The launcher tests the closing file's directory before the ranks create `--output`, so
`--output night --closing night/books.csv` failed on an empty disk, and a replacement host could not use the job's command. The launcher now
creates the output directory first if the closing file's directory is part of that path. Skipping the test instead would not do: a spare
has no rank that creates the directory, and writes the closing file too. A command that is then refused for its input leaves an empty directory.
