# `convert --nodes` with a lost or an unused host

A model tester found both. The tests are `ConversionHosts.*`.

## Three hosts survived no loss
The default of three copies needed all three machines, so the other two waited for `--recover-timeout` and failed. The message named `copy_count`, which is no option of the command.

Without `--copies`, two machines now suffice, with a warning (`DataSetOptions::min_copy_count`). A given count is still required, and the message names the option.
A default of two copies on three hosts would have cost every conversion without a fault its third copy.

## A host without a shard directory failed the replay
A host that never had ranks exited with 0 and had no directory. A replay takes an absent path for a trade file, so that host's identity differed from the job's.

Each launcher now creates the directory at its start. I first created it after a success, which missed a host that was killed early. A failed conversion may leave it empty.

**Not fixed.** A host that took no part in the conversion still needs `mkdir`, and the message now names a missing directory. Its launcher chooses the workers' stages
from the input's form before it joins (`KnownIssueConversionHosts.*`).
