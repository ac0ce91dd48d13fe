# Existing tests that the work on verification, the pack, joins, books and idle hosts changed

A model reviewer, who wrote none of these changes, compared each test with its form in d9b79fb7.

| Change | Verdict |
|---|---|
| `RemoteShards.DamagedCopiesGiveAVerifiedResultWithoutARecovery` damages other offsets | Stricter. Each host loses a piece that it must read, and both warnings are required |
| `random_events.hpp` draws a seventh shape of text | Confirmed. The seeded data shifts, but all six earlier shapes and all assertions stay |
| Tests of `KnownIssueResourceUse` are ordinary ones | Confirmed, with equal limits. `ChainsOfCorrections...` has half the limit and longer keys. Two skip under sanitizers, which keep freed memory |
| `ResourceUse.OnlyAHostsLeaderHoldsTheTablesOfAllBooks` has `--cores 1` and opening books | Confirmed for a rank that leads no lane. Its earlier command still exceeds the 16 MiB: its author measured 43 MiB for a lane's leader, which no test bounds |
| `IngestStage` also has `fetch corrections` | Stricter |
| `ATakeoverRespectsTheDescriptorLimitOfEachHost` blocks another host's closing file | Confirmed. The earlier job could never end. It also checks who gets the ranks |
| `JobSize.AJobThatExceedsTheMemory...` names no amounts | Confirmed. The model has changed, and the test now checks that the advised count is the greatest that passes |
| `JobSize.AJobWhoseConvertedBooks...` fails before the pack | Weaker, because it no longer reached the check before the first step. It now also replays shards |
| `RequestGroups.ARetryKeepsTheGroupThatEnclosesIt` calls `restore_mark` | Confirmed. That is the documented upgrade step |
| `Marks.RanksAtOnePositionRetryTheirCallWithoutMarks` requests a recovery instead of a kill | Confirmed as a change on purpose. The library cannot tell its earlier program from that of `ARestartIsRefusedIfTheFirstBlockSkipsItsFailedCallAndMakesAnEqualOne`, which requires the refusal |
| `LocalDisks.AHostWithoutRanksDoesNotRecreateAFileThatWasMoved` moves the file after the other hosts' exit | Confirmed. Its assertions are the same, and `Night.AClosingFileThatIsRemovedBeforeTheEndIsWrittenAgain` covers the earlier order |
| `BooksFileTest.AClosingFileWithoutTheColumnsOf...` expects a `last_position_time` | Confirmed. It still compares the whole row |
| `LauncherWithoutRanks.DoesNotRecomputeTheBooksOfALargeNight` expected a failure for any night | Weaker: a small night had succeeded. The recomputation and the test are restored, and `RecomputesTheBooksOfASmallNightThatItHasNotReceived` is new |
| `StoredFormats.AnInputGetsTheWarningOfItsConverter` | Stricter |
| `ResultSummary.TradeAndReversalHashesHaveTheirOwnLimit` builds its books without a replay | Confirmed. It checks the same limits |
| The known issues of `SuccessiveNights`, `NightWithLateCopy`, `EqualCallCounts`, the export's spare and the spare without a trade file are ordinary tests | Stricter. Each also checks a message or the bytes of a file |
