# A launcher's last line did not follow from the outcome

**Found by** model reviewers, and while the [order of a stop and a failure](stop-ended-as-a-failure.md) was fixed.

| Symptom | Cause |
|---|---|
| "the job failed" on a host that was cut off, late or rebooted, while the job succeeded or stopped | An agent printed the first failure that it saw, at once |
| An invalid row's error stood beside "rank 0 exited with status 1, and is not restarted because it had closed its communicator". A spare printed only that | The outcome knew only exits, and the replay printed its error separately |
| Nothing at all after SIGTERM, even if the job had failed | A signal suppressed all reports |
| The replay's progress followed "keep this host's directories" | The command reported after the launcher |

**Fix.** Agents only record. One pure function, `select_end`, gives the exit status and the last line together, and the launcher prints that line after all
output of its ranks and after the command's details. Without an agreed outcome, a launcher with `--nodes` says that *this host* has failed. If a rank of the replay
closes its communicator and exits for an error of up to 1 KiB, that error is the outcome's message, so every host prints it, once.

**Cost.** A failure is named when the launcher exits, and not when it occurs. That is up to 12 s plus `--timeout` later, if other ranks ignore their failed calls.
The lines now begin with "error: ". Errors that a rank prints itself, as in `convert`, reach the other hosts only as "rank N exited with status 1".

**Tests.** `LauncherResult.*`, `JobStatus.*` and `LastLine.*`. The campaign of nights checks the last line of every launcher.

## Smaller ones

| Symptom | Cause | Test |
|---|---|---|
| `rankscan status` named late ranks while the job waited for a spare to compare its files | The ranks that poll for the answer are the last in each call. Each host now reports the awaited host, and the report then names that instead | `SlowIdleHost.TheStatusNamesIt...` |
| `"verified": false` on a host without `--verify`, although another host had made all verify | It printed its own option | `ReplayOutcome.TheOtherHostsVerifyAlso...` |
| `--io-timeout 0`, and `--timeout 0` of `status` and `stop`, exited with 1 | Only the ranks, or nothing, checked them. They were the only such cases when each option of each command got three bad values; the others depend on a file | `Usage.AZeroTimeout...` |
| EIO on the key file exited with 2, after which a scheduler does not retry | Every error of that file was a usage error. The sweep of file faults found it | `LastLine.OfAKeyFileWithAReadError...` |
