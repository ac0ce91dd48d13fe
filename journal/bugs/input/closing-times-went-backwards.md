# A closing file forgot times that its books had reached

**Found by** a model tester of the connectors (I1, I10, and the lead on a cancelled last trade). The wrong books had status 0.

| How it showed | Cause | Fix |
|---|---|---|
| After a late batch at 10:00 on books that ended at 16:00, the main file was booked again | `merge_book_metadata` overwrote the times, while one replay kept the later one | It is deleted. The opening row is the first range of a `BookHistory`, so nights and blocks combine by one function |
| A reversal crossed a split after a late financing event | Likewise for `last_position_time` | It is the book's last time when the event is applied |
| A cancelled last trade was booked when the next night delivered it again | Only final events had times | The times of removed and corrected trades count in their own book, at both ends of a night |
| Times in `America/New_York` refused the next night | The closing file had no zone | It has the hash of the zone's name |
| So did kdb+ timestamps, and its time spans were refused (M4) | `D` was taken for a zone, and `0D` for a date | Both are read |
| The advised `--row-order file` turned off the checks of nights | No message said so | `append_override_scopes` adds that to each refusal that names it or `--duplicates keep`. With that option, the hashes of the last events are now searched at any overlap |

**A wrong guess:** that the maximum of both `last_position_time`s suffices. A late split at 10:00 is applied after a trade at 15:00, so a
reversal of that trade would pass. One replay with `--row-order file` had that error too.

**A second one:** a converted file's history is appended before its rows, so the new rule dated each of its splits at its last trade. Its
times now come from its rows alone.

**Cost:** a cancelled trade with a false future time moves `last_time` there, and the next night is refused until that field is edited. A
closing file of 0.4.0 with a named zone still has no zone, so the next night needs `--row-order file` once. A kdb+ timestamp has another
annotation hash, so a run of 0.4.0 resumes only from its converted events.

**Tests:** `SuccessiveNights.{ALateBatch…,AReversalDoesNotCrossAnEventThatWasAppliedLate,TheLastTimeIncludes…,NamedZonesAndKdbTimesContinue,ARefusalStates…,TheOrderOfTheFile…}`.
