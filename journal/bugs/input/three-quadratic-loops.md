# Three checks took quadratic time on valid input

**Found by** a model tester who pushed the input's shape to its limits (S2, S3, S8).

| Input | Cause | Fix | Test |
|---|---|---|---|
| Equal trades whose keys differ only in their scope | The spelling check compared each row with all earlier ones of its group | An index on the folded parts of the key. A null part matches anything, so there is one index for each pair of sets of present parts | `LargeGroup.EqualTrades...` |
| Dividends of one book, day and price, with different quantities | Each row visited all earlier quantities | A lookup of its own quantity, and of the unstated one | `LargeGroup.Dividends...` |
| `--merge-by time` with many files and books | Each file reset every book's history | It resets those that the previous file has changed | `BookScanner.AMergeOfManyFilesAndBooksChecksEachFileAlone` |

The tester's runs of 100,000 rows and 40,000 dividends had not ended after 20 and 30 s. With 200,000 rows, each test now takes 1 to 2 s for two whole replays.
The tests assert no time: the old code exceeds the bound on a hang.

Adding the scope to the group's hash, the obvious fix of the first, would have hidden a row whose scope is null.

A dividend without a quantity still visits all quantities of its group. That is quadratic only if one file repeats such a row thousands of times beside as many lots.
