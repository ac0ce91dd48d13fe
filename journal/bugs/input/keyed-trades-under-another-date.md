# Keyed trades counted twice under another date

**Found in** a model's review of this journal (J2). The keys 1, 2, 3 and then 2, 3, 4, each night with its own `--date`, gave 125 instead of 113.

**Cause:** the hash of a book's last event includes its time, and was searched only if the times overlapped.

**Fix:** `last_trade` is a hash of the last trade's key, quantity and price, and all events of the next night are compared with it. An overlap is the end of
the earlier night, so it has that trade in each book that it touches. Keys that restart pass unless that one trade also has equal values.

**Cost:** the stage `check events` now runs for each keyed night with a closing file. It took 0.08 to 0.11 s of a 2 to 3 s night of 16 million events, on four
loaded cores. On many hosts it reads most events over the network, which was not measured. A standing order with one key and equal values on two
days needs the date in its key; one replay of both days refuses it too.

**Tests:** `SuccessiveNights.{KeyedTradesAreNotBookedAgainUnderAnotherDate,KeysMayRestartEachDay}`.
