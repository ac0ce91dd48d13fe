# Five invalid options gave status 1

**Found by** a model tester (O9). `--fee-bps 2,5`, a malformed `--position-limit`, `--surcharge-bps` or `--date`, and an `--export` that
contains `--output` exited with 1. systemd and Kubernetes restart a job after that status, but not after 2.

**Cause.** The replay's library parses these values, and had one exception type for an invalid option and an invalid file.

**Fix.** `OptionError` derives from `InputError`, so every handler still applies, and the command maps it to 2.

**Test.** `InvalidOption.GivesTheStatusOfAUsageError`, on one machine, with `--nodes` and for `convert`.
