# Keyed trades counted twice under another date

**Found in** a model's review of this journal (J2). The keys 1, 2, 3 and then 2, 3, 4, each night with its own `--date`, gave 125 instead of 113.

**Cause:** the hash of a book's last event includes its time, and was searched only if the times overlapped.

**Fix:** `last_trade` is a hash of the last trade's key, quantity and price. If the next night has its dates from `--date`, or its times do not show that it is later,
all its events are compared with that. An overlap is the end of the earlier night, so it has that trade in each book that it touches.

**The first fix was wrong.** It searched every keyed night, and refused at the first match. A model tester's feed of 500 symbols, whose keys restart daily, lost 9 of 9 nights,
and every night read all its events again. Now:

- Rows that state later dates are not searched. One trade with an equal key and equal values on the next day is a standing order as often as a repetition, and their bytes are equal.
  Such a night is refused only if it has several books and each ends with its last trade again, which the conversion's summary shows.
- The conversion records `--date` in the attachment `assigned-dates-1`.
- A match is accepted if more books' last keys return with other values than with equal ones. They are counted in the match's window of 2^20 events and its two neighbours.

**Cost:** the stages `check` and `check events` run for each keyed night under `--date` that has a closing file. On four loaded cores, with the first fix:

| Night, without an export | Both stages | CPU time of the night, 0.4.0 | Now |
|---|---|---|---|
| 16 million events, 64 books, three runs | 0.06 to 0.07 s | 5.5 to 5.8 s | 5.9 to 6.2 s |
| 8 million events, about 50,000 books, two runs | 0.6 s | 10.2 and 10.6 s | 11.7 and 12.5 s |

At first each task read the opening books again, which added about 6 s of CPU time to the second night. A process now does it once, and annotations are
decoded only for a batch with an equal quantity and price. On many hosts the stage read most events over the network, which [a later change](check-of-events-over-the-network.md) has ended.

**Tests:** `SuccessiveNights.{KeyedTradesAreNotBookedAgainUnderAnotherDate,KeysMayRestartEachDay,RowsThatStateLaterDatesNeedNoSearch,OtherBooksShowThatKeysRestartUnderAnotherDate}`.
