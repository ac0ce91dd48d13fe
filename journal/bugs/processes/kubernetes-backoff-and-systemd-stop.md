# Kubernetes delayed replacement pods, and a stopped systemd unit was failed

An independent model tester found both. `tests/deployment` now runs both recipes.

**Kubernetes.** The Job controller doubles one delay for all replacements with each failed pod, even if `podFailurePolicy` ignores it.
After eight exits with 143, a controller of version 1.34 had replaced none of them in 63 s. With `backoffLimitPerIndex` each index has
its own delay, and it replaced all eight after 11 s. [An earlier change](scheduler-recipes.md) had rejected that field, because a failed index can fail
the Job although other pods have succeeded. Its value is therefore that of `backoffLimit`, which the Job then reaches no later than any index.

**systemd.** The launcher exits with 143 after SIGTERM, which left the unit failed. `SuccessExitStatus=143` alone would also end the
restart of a host whose job has stopped because the others shut down, so the unit has `RestartForceExitStatus=143` too. The check fails with
the earlier unit. `RequiresMountsFor=` follows the manual of systemd, and has not been run.
