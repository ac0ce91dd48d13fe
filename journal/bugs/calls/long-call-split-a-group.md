# A long call split a group of short ones

A model tester of the core found it. A call above 16 KiB between two short calls of a group sent the first at once. If the second then failed, the
first had written its output, although the short calls of a group are promised one outcome.

The flush only kept the calls in the order of their starts. No call of a group may read another's output, so nothing depends on that order. The long
call now starts by itself, and the group stays open. Test: `GroupOutcome.ALongCallBetweenTwoShortOnesDoesNotSeparateThem`.
