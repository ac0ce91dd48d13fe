# Repairing lost events within a job

The steps read the converted events, which have two copies. A job that lost both waited for five minutes, and failed, although it could have converted the trade files again.

| Option | Why not, or why |
|---|---|
| The ranks catch the loop's failure, convert again and start a second loop | The failure arrives by four paths, of which tasks and readers keep only a code and a text. It also comes only after the recover timeout. Not built |
| Mark the set `is_recomputable` | Its tasks need the state of all earlier stages, which is gone. A drain would also no longer hand over its copies. Not built |
| **Run the conversion again as a nested `run_on_leaders` program, when the hosts locate their copies** | The handle, the loop and all readers stay as they are, and a restarted rank gets the callback with the handle |

The nested program writes the set with `resume`, so it packs only the blocks with lost cells, and a chunk's id proves that their bytes are the same. It first compares the files' identity with the set's.

- **It runs on demand.** A reader that finds no copy sets a flag and requests a recovery. Without that flag, a job that has lost events after its last step would wait for trade files that it does not need. The price is one more recovery.
- **A recovery discards it,** because the next epoch may have the cells again. Only the parsed rows are kept, and it saves no checkpoints.
- **A stop or a drain ends it.** It can wait for a trade file, and a host that returns with that file gets ranks only through a drain.

It parses all files for any lost cell, so a repair costs about one conversion.
