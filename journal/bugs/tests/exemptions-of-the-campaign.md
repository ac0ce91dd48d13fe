# The campaign of nights avoided or excused faults at a job's end

**Found by** a model reviewer. `replay_campaign.py` had these exemptions and steerings:

| It did this | Now |
|---|---|
| Accepted 143, SIGKILL and SIGTERM from any launcher, with any last line, at any time | Each needs its cause from the driver, its last line, and an exit within 40 s of the end |
| Accepted status 1 after "cannot assemble all ranks" | A launcher that has exchanged a message with the job must [learn that it is complete](../termination/late-host.md) |
| Started no host once any had exited, and none after a final fault | Hosts start while any launcher runs. Reboots and replacements are final faults too |
| Limited a final fault to 3 s | Removed |
| Healed all links before it awaited the exits | Removed |
| Waited until all hosts voted before every fault | Only before the loss of a disk and before SIGTERM |
| Found the stage with `rankscan status`, which takes longer than short stages last | It reads the launcher's monitor |

Two rules remain, because the manual states them as limits, and no system could do better:

- A launcher may exit with 1 after `--recover-timeout` if the driver's own times show that every host it could ask had exited within 1 s of its start or of the repair of its links.
- The driver erases a disk or sends SIGTERM only while all hosts vote. A majority that loses its state is outside the fault model. A host that has not rejoined
  cannot be released, and the campaign instead requires every drain to succeed. `check_lifecycle.py` has the same rule for the recorders: status 1 after a drain needs a cut-off host, or a fault that has used up the drain's time.

`--single-fault` had six faults, all kills. It now has 13, with a paused host and rank, a cut-off, a drained and a rebooted host, a stop and a power failure.
169 successive seeds give each in each stage, and CI runs 13, with each fault and each stage once.

**Wrong first attempts**, both in the checker: it read a launcher's last line after its successor had appended to the same log, and it did not resume a job in which some hosts had exited with 0 before all were killed.

**A find.** In 1 of 270 nights, a host [returned with an older disk and exited with 0](../termination/host-that-returns-without-its-files.md). The checker was first changed to excuse that. The change is undone, and the product fixed.
