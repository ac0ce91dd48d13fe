# A majority started without the host that had a further file

**Symptom.** Three hosts ran `replay --trades trades`. The last file had reached only host 2. That host was refused for its different list. After
`--start-timeout` the other two started without it, and exited with 0 and the books of three files of four. The same happens if host 2 is down.

**Cause.** Comparing the lists was meant to refuse a pattern or a directory that each host expands on its own disk. But a start without a host
compares only the lists of those that are present.

**Fix.** A new job whose files are on the command line waits for all hosts by default. The command cannot tell a typed list from an expanded pattern, so that covers
both. `--trades-from` states that the list is complete, and a stored run refuses other events, so those still start without a host. So does an explicit
`--start-timeout`. If no host has the file, no job can know; `--expect-events` reveals that.

Test: `Night.HostsDoNotStartWithoutOneWhoseListHasAFurtherFile`.
