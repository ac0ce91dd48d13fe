# Times that passed the order check without being compared

An independent model tester of trade input found these. Rows or files in the wrong order were applied with status 0.

| Case | Cause |
|---|---|
| Slash dates and the order of files | March 20 was NaN with the day first, and the next file started with both readings again |
| Misread dates: `p.m.`, `PM 3:30`, YY/MM/DD, DDMMYYYY; zone names (a lead) | Unknown words were ignored, and two forms were read as others |
| Report date hides the trade date | The first column with a matching name was taken, and a timestamp replaced the date beside it |
| Timestamp beside a date | The number was reduced to its logarithm, which resolves 0.2 s |
| Dates and timestamps; seconds and milliseconds | Times of different scales were not compared |

## Fix
Unix timestamps and day numbers are converted when they meet another form, and any other pair of forms is refused. So
are two times within 26 hours that have different unknown words, which covers zones and AM and PM in other languages.
Dates have a third reading, with the year first. A file keeps the reading of the earlier files unless its own dates
exclude it, and the stored times of excluded readings are replaced by the real ones.

Replacing NaN alone was not enough: after March 20, `02/04` and `02/05` are in order as April 2 and May 2. Refusing
whenever any reading is out of order rejects ordinary files, above all with a third reading. The reading with the
shortest intervals must now be in order, because a misreading turns days into months or years.

Converting each number to seconds when it is parsed would have broken sequence numbers and the times in stored files.

Cost: files whose ambiguous dates use different conventions may be refused. In the property test, which chooses a
convention for each file at random, 340 of 20,000 valid inputs were, including those that the earlier rules refuse.
The third reading needs version 4 of the binary format.

Tests: `TimeOrderTest`.
