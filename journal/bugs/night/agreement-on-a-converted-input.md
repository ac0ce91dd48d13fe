# The agreement on a converted input was too weak and too strict

**Found by** a model tester of the fix in [running-host-with-other-input-counted-as-absent.md](running-host-with-other-input-counted-as-absent.md).

| Symptom | Cause | Fix |
|---|---|---|
| Two hosts listed `monday.bin`, and a third also a late CSV file. The two exited with 0 and books without its trades | A host that lacks a binary file takes it for a file to convert, so any difference in the form of the input was excused | The identity has the kind of `--trades`. It is unknown only on a host that lacks its single input, and the parameters that both hosts have are compared |
| A host with `tuesday/trades.bin` failed the job of `monday/trades.bin`, which release 0.4.0 completed | The label was the file's name | The label is the path as given. The name is a further label only for commands without `--output` and `--closing` |

**Cost.** A host with another copy of a converted input, whose input, output and closing paths all differ from the job's, counts as another night and fails alone, as in 0.4.0.
Nothing in the two commands tells that case from the second symptom.

**Tests.** `CommandIdentity.AListThatExtendsABinaryTradeFileFailsTheStartOnAllHosts`, `RunningReplay.ASpareOfAnotherNightWithAnEqualFileNameFailsOnlyItself`,
and `RunningReplay.ASpareThatLacksTheBinaryTradeFileFailsOnlyItself` for the excuse that remains.
