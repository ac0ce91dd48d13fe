# A cancellation hid a trade in two converted files

**Found by** a model fixer, with further seeds of a tester's generator of overlapping exports (1 of 1,200 cases). Two converted files had one trade, and a CSV file cancelled it. One copy stayed in the books, with status 0.

**Cause.** The cancellation marked both rows, and a marked row may be booked again.

**Fix.** Two marked rows with equal values are compared as live ones. Cost: a converted trade that is cancelled, booked again unchanged in a converted file and cancelled again is refused in one command.

Test: `IdentifierTableTest.ACancellationDoesNotHideATradeInTwoConvertedFiles`.
