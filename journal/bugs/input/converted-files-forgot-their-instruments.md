# A converted file forgot its books' contracts and ISINs

**Found by** an independent model tester of the operator's tools. A converted morning bought the March future of `A`, and the afternoon sold the June future.
The position was 0, with status 0. Two ISINs under one symbol passed likewise, and so did a reversal that only the first file's amount signs revealed. As CSV files, all were refused.

The [row table](converted-files-lost-their-checks.md) stored only the accounts among the values that a book's rows must share. It now stores all of them, and the
amount signs of each header. A book without contract terms records that too, since a share and a future may have one symbol. Every converted CSV file therefore has a row table.

Cost: those values once for each book. A converted file has no lines for them, so some messages ask for one conversion of the CSV files.

Test: `RowTableTest.AConvertedFileKeepsItsContractsSecurityCodesAndAmountSigns`.
