# A replay exited with 0 after it had lost output during --verify

**Found by** an independent model tester of the operator's tools.

**Symptom.** A disk failed, or a directory or a part file was removed, while `--verify` ran. All hosts exited with 0, and `records --check` failed.

**Cause.** The loop's last audit precedes `on_finish`, in which the replay verifies its result and writes `--closing`. That can take much longer than the steps.

**Fix.** The replay asks the loop to audit its output again after `on_finish`. A gap or a failed disk then starts the usual recovery. Other programs do not get that audit,
because they may move or delete their output in `on_finish`.

**Tests.** `LocalDisks.*DuringTheFinalTasks*`.

**Cost.** One more audit at the end of each replay with output. It checks the manifest, the checkpoint and each part file's inode and size. It does not read the part files a second
time, so bytes that change in place after their verification are still left to `records --check`.
