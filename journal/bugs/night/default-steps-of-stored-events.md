# The fees of stored events depended on the ranks of the replay that wrote them

A model tester replayed `monday/events` with `--position-limit`. The fees were 2,791,554.27 if a replay of 2 ranks had written those events, and
1,494,681.55 from the trade file. Nobody had passed `--steps`.

A position limit makes the result depend on the steps, so it keeps a stored step count only if a user has named it. Only `convert` recorded that its
count was a default, and only if it was lower than the standard. Every conversion now records any default that differs from the standard.

Events that a replay of release 0.4.0 wrote have no such record, and their count cannot be told from a named one. Pass `--steps` for those.
Test: `ReplayManyBooks.TheEventsOfAnEarlierReplayGiveTheFeesOfTheirTradeFile`.
