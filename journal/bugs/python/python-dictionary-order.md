# A dictionary whose order differs between ranks fails a Python loop (open)

**Found by** an independent model tester of the client interfaces.

**Symptom.** `get_parameters` built a dictionary from a set, so its order differed between ranks, and the loop failed with `MismatchError`. No result is wrong. The comparison has counted the order since 573733a or earlier.

**Cause.** Ranks never exchange parameters. Each compares its predicted value with its true one, and all must reach the same verdict. Two orders can be equal on one rank and differ on another.

| Option | Result |
|---|---|
| Ignore the order (tried) | A loop whose `fold` takes the first entry returned 300 instead of 570, without an error |
| Ignore it, and compare the results of `fold` for both orders (not built) | That loop, which is right today, would fail |
| Sort the dictionary for `fold` (not built) | The loop would differ from its sequential program |
| Count each other carry as a misprediction (not built) | No loop with a dictionary could speculate |
| Agree on the verdict (not built) | It would be right, but changes the loop's protocol, and adds a round to each batch |
| A rank that sees two orders requests a recovery, and the loop [continues in lockstep](../loop/lack-of-memory-in-a-prediction.md) (not built) | Every right loop whose order follows the carry would lose its speculation. `run_steps` would still fail, because it compares the ranks' parameters |
| Continue in lockstep only after the mismatch (not built) | `apply` may have seen wrong states by then, and the error is the only sign of that |

No rule without a message can serve both programs: a rank that sees two orders must fold again, and a rank that sees one cannot know that.

**Test.** `test_known_issue_dictionary_order_differs_between_ranks`.
