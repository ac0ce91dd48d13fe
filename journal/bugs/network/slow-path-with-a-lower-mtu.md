# Open: timeouts on a slow path that drops large datagrams

**Found by** an independent model tester of the core.

**Symptom.** Five hosts with MTU 9,000 behind a router with MTU 1,500 and links of 3 Mbit/s had timeouts in 3 of 4 replays of 30 s, and
5 to 10 times fewer steps than with equal MTUs. There was none from 30 Mbit/s on.

**Cause.** Not traced, and no fix was tried. A changed [calibration](outage-during-calibration.md) also gave timeouts in 3 of 4 runs.

**Test.** None: the only reproduction takes 30 s, and does not always show the symptom.
