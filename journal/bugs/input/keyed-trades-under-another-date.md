# Keyed trades counted twice under another date

**Found in** a model's review of this journal (J2). The keys 1, 2, 3 and then 2, 3, 4, each night with its own `--date`, gave 125 instead of 113.

**Cause:** the hash of a book's last event includes its time, and was searched only if the times overlapped.

**Fix:** `last_trade` is a hash of the last trade's key, quantity and price, and all events of the next night are compared with it. An overlap is the end of
the earlier night, so it has that trade in each book that it touches. Keys that restart pass unless that one trade also has equal values.

**Cost:** the stages `check` and `check events` now run for each keyed night with a closing file. On four loaded cores:

| Night, without an export | Both stages | CPU time of the night, 0.4.0 | Now |
|---|---|---|---|
| 16 million events, 64 books, three runs | 0.06 to 0.07 s | 5.5 to 5.8 s | 5.9 to 6.2 s |
| 8 million events, about 50,000 books, two runs | 0.6 s | 10.2 and 10.6 s | 11.7 and 12.5 s |

At first each task read the opening books again, which added about 6 s of CPU time to the second night. A process now does it once, and annotations are
decoded only for a batch with an equal quantity and price. On many hosts the stage reads most events over the network, which was not measured.

A standing order with one key and equal values on two days needs the date in its key; one replay of both days refuses it too.

**Tests:** `SuccessiveNights.{KeyedTradesAreNotBookedAgainUnderAnotherDate,KeysMayRestartEachDay}`.
