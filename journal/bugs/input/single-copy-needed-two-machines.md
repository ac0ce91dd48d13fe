# `--output-copies 1` still needed two machines in the conversion

**Found by** a model tester (N14). A job of two hosts lost one, waited for `--recover-timeout`, and advised a lower copy count.

**Cause.** The conversion's checkpoints had at least two copies, so that a lost host costs no restart whatever the option is.

**Fix.** That minimum is now at most the number of hosts with ranks. Dropping it would have made a job of three hosts fail at a loss that it survives today.

**Test.** `SingleCopy.TheLastHostFinishesTheConversionAlone`, with the loss in the parse and in the first checkpoint.
