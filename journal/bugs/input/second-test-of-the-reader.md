# A second test of the trade reader

An independent tester of input files compared the stricter reader with the previous release, and found twelve kinds of
defect. Four were wrong books that the stricter rules had introduced, six were older wrong books, and two were ordinary
files that had become errors. The tests are in `time_order_test.cpp`, `repetition_test.cpp`, `unused_column_test.cpp` and
`books_file_test.cpp` of `tests/unit/replay/input`.

| How it showed | Cause | Fix |
|---|---|---|
| `Pay date` replaced `Date` in a one-day file, so swapped files passed | A constant column was taken for a report's date | Values decide only between names of equal rank |
| A version 3 file and its own CSV counted twice | The old converter ignored zone names, and the new reader applied them | A time records its zone and how it was given; a version 3 time is compared with local time |
| Rows out of order passed beside zones, and so did a copy with zone names | A zone column overrode `Z`; dates and times without a zone were taken as UTC | The time's own zone comes first; a date is a local day; an absent zone is tried both ways |
| The advised `--where` dropped splits | Their field was empty | An error that names the filters that keep or skip them |
| `--where` dropped a cancellation without an identifier, or with another time in force | It was taken for an order, or for another contract | An equal earlier trade makes it an error; a placeholder identifies no book |
| A dividend, split or cancellation in an overlap was applied twice | The first new identifier ended the overlap | Nothing ends it, and cancellations are checked too |
| An overlap lost a rebooked trade | A repeated cancellation removed it | An error; a repeated trade is looked for only in the file of its cancellation |
| An order log counted each order twice | `New` and `Trade` were both known types | The two stages in one column are an error |
| Cash was wrong by a factor of 100 | The ratio was tested before fees, and the first fitting amount ended the check | Multipliers are tested after fees, in every amount |
| Two currencies shared a book | `$` was stored in place of the code | The code is stored if it fits the sign |
| `Cancelled by broker` and `Order cancelled` were not read | `broker` made the column a name, and a mark had to be the first word | A flag outranks a name; a subject may precede a mark |
| Daily identifiers were refused | Their day was the UTC day, or 0 for a day number | It is the local day |
| Ordinary columns, footers and weekdays were refused, as were two equal trades in one minute | Words were matched without their context | See `OrdinaryColumnsAndFootersAreAccepted` and the tests beside it |

## Wrong guesses

- "A constant date is the report's" held for the files that suggested it, and fails for every file of one day.
- Reading zone names looked like a pure gain. It changed the meaning of times that were already stored, and of every
  time beside them that has no zone.
- Ending an overlap for each book separately was considered. Two exports may order one day's rows differently, so a new
  identifier proves nothing even within a book.
- Refusing every omitted `Cancelled` row was considered, and would refuse every ordinary list of orders.

## Costs and limits

With `--duplicates skip`, files without times are refused if a row without an identifier equals one of an earlier file.
A list of orders that is filtered by status needs `--where-not` if a cancelled order equals an earlier fill. That check
compares the symbol as text, and does not see converted files.

A dividend with an empty quantity, the price 1 and a whole amount was accepted for a while, as an ordinary row. But if that 1 is a
placeholder, the books are wrong, and only the position could tell. A refusal is the lesser fault, so it is refused again.

A column whose name and values are both unknown cannot be told from a venue or a comment
(`KnownIssueInputTest.AColumnWithAnUnknownNameAndUnknownValuesIsNotChecked`). A longer list of words cannot end that.
Two equal purchases with `N` and `C` under `Code` are a new trade and its cancellation in one export, and executions on two venues in another.
The bytes are equal, so a reader that refuses the first refuses the second.
