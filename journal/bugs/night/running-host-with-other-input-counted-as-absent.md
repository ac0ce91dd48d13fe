# A running host with other input counted as absent

**Found by** a model tester of the night (N8), a model reviewer (2.9, first case), and the check of release 0.4.0 (J20, unexplained then).

**Symptom.** One of three hosts had a newer list, corrected opening books, another schema or another binary file. The other two reported it as lost after
`--start-timeout`, and exited with 0 and books without the correction.

**Cause.** A conflict of identities had one meaning: the sender belongs to another job, so ignore it. That is right for a host of last night, and wrong for a host of this one.

**Fix.** An identity now has *labels*, which may differ between hosts: the first and last trade file, `--output` and `--closing`. Two commands with a common label are meant for one job.
If such a host has other input, the receiver of its `Join` fails the job, before the start or while it runs, and tells the sender, whose own contacts then fail too. Before the start any
difference between node ranks counts, such as the fee. Only a `Join` that names the receiver's incarnation counts, so a delayed one ends no later job. `convert --nodes` has the same rule.

| Option | Verdict |
|---|---|
| Any conflicting host fails the job | Rejected. A host that is late for Monday would end Tuesday, which `processes/job-identity.md` had fixed |
| The rendezvous waits for the host instead | Rejected. It takes five minutes to fail, and does nothing for a host that arrives after the start |
| A new field for labels | Rejected. The identity is in the state file, which 0.4.0 could then not read after a rollback. A label is a value with a prefix that no argument can have |

Two nights whose commands use the same relative paths cannot be told apart. A late host of one then fails the other, which is the safe side.

**Wrong guess.** I counted the form of the input as input. A host that lacks a binary file takes its path for a file to convert, and would have failed the job although it contradicts nothing.

**Tests.** `NightWithOtherInput.*`, `CommandIdentity.AnotherCopyOfABinaryTradeFileFailsTheStartOnAllHosts`, and `Night.AHostOfAnotherNightFailsOnlyItself` for the other side.

**Cost.** `Refusal` has a further flag, so the wire protocol has version 9. A `Join` grows by four labels of at most 127 bytes and their names.
