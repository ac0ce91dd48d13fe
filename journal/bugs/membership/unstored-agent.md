# A job needed `--force-new-job` after an agent had never stored its state

**Found by** a sweep of the membership simulator. Seeds 3210 and 5067 violated "hosts that have kept their state need no operator".

**Cause.** Both jobs have two voters. An agent of the tie breaker starts while its host's stores fail, a membership lists it, and
it ends before any of its stores has succeeded. Its successor's disk lacks the listed incarnation, so the rendezvous host cannot retire that job.

**The check was wrong.** That host has not kept its state. `docs/guides/cluster.md` says that a state which cannot be written does not survive the launcher,
and that a job fails if a majority loses its state. The successor's disk equals that of a replacement on another machine, beside which the
listed agent may still run behind a partition, as a majority by itself. Starting a job there could run two copies.

| Option | Verdict |
|---|---|
| List no agent before its first successful store | A job with an unwritable state directory would never start, although it is promised only a warning |
| Let any failed store excuse an operator | That exemption was removed as too wide; see `weakened-checks.md` |
| Excuse it only if the newest membership has no majority without ended agents whose every store had failed | Kept |

The exemption depends on the injected faults, so a successful store that omits an incarnation is still a violation. It excuses no second job,
and `--force-new-job` must still start one.

**Test.** `UnstoredAgent.ThatAMajorityNeedsViolatesNoProperty` runs both seeds. It also runs seed 6543, which violated the property at an earlier
commit and passes without this change; its cause was not examined.
