# Testing the changes for speed and the limits

Two model testers had about 30 minutes each on the new code, and two model reviewers read all of it. None of them found wrong books, wrong records or a loss after status 143 on the running system.

| Who | Finds | Caused by these changes | Fixed |
|---|---|---|---|
| A tester of verification, the export, key formats and joins | 4 | 2: [a lock in an idle thread](export-beside-the-steps.md), and [a replaced export](../bugs/night/resume-replaced-the-export-of-release-0-4.md) | Those two |
| A tester of hosts without ranks, drains, churn and capacities | 8, of which one was known | 3, and parts of 2 more; [the worst was a hang](../bugs/membership/idle-hosts-failed-or-hung-the-job.md) | 7 |

A third tester then read those fixes. It found two older bugs of the worst kind, which are fixed: [wrong books after a resumed night of 0.4.0](../bugs/input/resumed-night-hid-its-reversals.md), and
[a drain with an unreadable only copy](../bugs/storage/drain-relied-on-the-ranks-memory.md). So is a regression, [a doubled export](../bugs/night/resume-replaced-the-export-of-release-0-4.md).
[The open bugs](../bugs/tests/open-bugs.md) have its two other finds. No tester has tried those last three fixes.

## Leads that nobody has followed
- A reversal's values have a hash of 12 bits, so one in 4,096 pairs of different fills of one second is refused if they are reversed on different nights.
- The memory check counts a takeover, so it can refuse a job that 0.4.0 ran, and its message omits `--takeover-after never`. At `ulimit -u 55`, the capacity refused a takeover that would have fitted.
- `open_data_set` finds no set if only hosts without ranks have it.
- A spare's differing copy is known at the first step, but fails the job only after the export.
- A host without `--verify` prints `"verified": false` if a late host has added that option.
- All data sets share one `RestorationProgress`, so the end of one restoration can end the wait for another.
- Net progress is counted by a stage's truncated name, so stages with equal names count as none.
- `std::bad_alloc` in a server's handshake terminates the process.
- At 64 kbit/s, a spare that has found a differing trade file seems to count as silent, and the job exits with 0 and no warning.
- Nobody has tested reversals under `--merge-by time`, `convert` and `records --export` with spares, or a blocked disk during `verify`.
