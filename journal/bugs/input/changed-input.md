# An input that changes under a run

## A binary file is overwritten
A file that was overwritten in place during a replay gave the books of neither file, with exit status 0. Each event had a
checksum, but its seed was only the event's index, so the events of any other file were valid too. Shards already had a
random seed.

| Option | Why not, or why |
|---|---|
| Compare the modification time after each read | It costs a system call for each read, and misses a copy that was interrupted before the run. Kept for old files, which allow nothing cheaper |
| Hash the whole file at the end | Each host would read 72 GB instead of its share |
| A random seed, as in shards | Two conversions would no longer give equal bytes |
| Seed with the fingerprint | It is known only after the last event, so the file would be written twice |
| **A key for each block** | The fingerprint's running value is known when a block is written. A table at the end ties each key to the final fingerprint |

The table takes 4 bytes for 16,384 events, and a rank reads 4 KiB of it for 16 million events. The fingerprint is computed
before the keys are applied, so it is unchanged, and stored runs resume from a file that is converted again.

Three alternating replays of 6 million events in 40,000 steps, on a loaded machine, took 2.31, 2.22 and 1.50 s with the
release, 2.56, 2.28 and 1.71 s with an old file, and 2.08, 1.89 and 2.16 s with a new one.

A file that is replaced by a rename stays readable for the running ranks. The launcher passes its fingerprint to them, so
a restarted rank and `--verify` refuse the new file.

## One input is divided in two ways
`--generate` gives the ranks uneven shares of a step, and its shards give them even ones. Resuming one from the other kept
each rank's stored steps and lost 667 records, while the digest, which is computed and not read, still verified.

- A new parameter in the run's identity changes its id, so no released directory would resume.
- Omitting it when the directory lacks it fails when one host of the job has an empty disk.
- Another fingerprint for generated shards leaves existing shards ambiguous, and makes a rewritten shard foreign.

The parameter is therefore stored and compared, but is outside the id (`OutputOptions::added_identity`). For a directory
without it, the launcher reads the first and last record of up to 2,048 stored extents, and refuses if one belongs to
another rank's range. That is a sample: the uneven shares repeat every 16 steps, so a directory with fewer stored steps
may show no difference.

A complete check has since replaced the sample; see `resumed-generated-input.md`.
