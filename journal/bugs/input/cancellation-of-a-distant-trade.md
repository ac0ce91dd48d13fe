# A cancellation missed a distant or converted trade

**Found by** an independent model tester of the operator's tools. The wrong books had status 0, with default options. Its generator of overlapping exports gave them in 73 of 3,000 cases.

| How it showed | Cause |
|---|---|
| A later file repeated a trade and cancelled it, and the first copy stayed | Only live rows were compared beyond the latest 65,536 CSV rows |
| The cancellation of `T1` removed the equal trade `T9`, if `T1` was converted or distant, or was already cancelled there | An identifier that no recent row had was taken as the cancellation's own |
| A distant repetition passed if one row had no date, another zone, or in a column `ID` another precision | `IdentifierLog` hashes one reading of the time |

## Fix

The [table of identified rows](trade-in-two-converted-files.md) also has cancelled trades and unlinked cancellations. Such a cancellation is refused if a distant or converted row has its identifier
and values. The exception is a converted trade among the latest 65,536 events, for which the search for equal trades is complete.

Refusing every unlinked cancellation beside a converted file was considered, but a file of corrections is ordinary. Sorting all rows of every file with a cancellation would cost as much as comparing two files.
A bitmap of 2 MiB therefore selects the identifiers of rows that are cancelled, cancel, or have another form of time than the first row.

A first version discarded the previous row of a class before it compared the next one, which missed two rows of one file. The new test showed it.

Cost: one more pass over the stored identifiers if such rows exist. The cancellation of a converted trade is refused if a CSV file has an equal trade before it, although the books may be the same.

Tests: `DistantRowTest`, and `SharedTradeTest.ACancelledTradeMayBeBookedAgainButNotRemainInAnEarlierFile`. The tester's 3,000 cases now give no wrong books.
