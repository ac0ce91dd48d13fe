# A file with the newest row first passed if each book had one date

**Found by** an independent model tester of the operator's tools. The wrong books had status 0.

A purchase was applied before the split of the same day, because times were compared only within a book.

A file is now refused if its times only decrease, and a book has two consecutive events of different kinds. Trades alone commute, so they
need no option. Cost: a file that is sorted by symbol, and whose dates happen to decrease, needs `--row-order file`.

Test: `BookEventTest.OtherBooksShowThatTheNewestRowIsFirst`.
