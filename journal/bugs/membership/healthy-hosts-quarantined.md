# Five healthy hosts were quarantined once: not reproduced

It happened [on real machines](../../decisions/slow-hosts-on-machines.md), after eight of their hosts were lost. The result was right, and the cause is not known.

The attempt: 32 launchers with 128 ranks on three cores of a loaded machine, with shares of shards and local output directories. Four launchers were killed
after the first checkpoint. In 4 runs the survivors took over and exited with 0, and no link was reported as broken. Loopback has no tunnel that
could stall, which was the suspected cause, so this excludes little. There is no test, because nothing shows the symptom.
