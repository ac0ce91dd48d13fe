# Columns that were assumed to be harmless

An independent model tester of trade input found these. All gave wrong books with status 0, under default options.

| Case | How it showed |
|---|---|
| Reversal applied as a trade | A type `Reversal`, `Void`, `CXL` or `ExecTransType` 1 was a second purchase |
| Status column names | `Rejected` in `Transaction Status` was applied |
| Ordered quantity and limit price | `Quantity` was taken beside `Fill Quantity`, and `Price` beside `Deal Price` |
| Unrecognised side column | One negative quantity made the sales of a file with `Buy/Sell Indicator` purchases |
| Type column taken as the side | `Type` = `S` (stock) made every row a sale |
| Summary rows counted | A `Subtotal` was added to unlabelled executions |
| Cumulative quantity (a lead) | Two rows of one order with `Filled` 30 and 100 gave 130 |

The cause was one: names and values were refused only if a list had them. Earlier repairs had lengthened the lists.

## Fix
- An unknown type must be the same in all such events of its book. A reversal differs from what it reverses, in any
  language, while an instrument's type does not. In a column that has values such as `Trade`, no unknown type of a trade passes.
- Every unused column, whatever its name, is checked for values that are only a mark (`Cancelled`, `Subtotal`). Levels
  were looked for only in the first 20 rows, and now in all.
- A column with a word for a quantity or a price must equal the one that was taken, unless its name shows that it is
  something else. The lists now name what is harmless, so a gap in them causes a refusal.
- Columns that could be the side must agree with the sign of the quantity.

## What failed
- Refusing every unknown type was the first plan. It refuses `ADR`, `CS` and each venue's trade codes.
- Suppressing the word "cancel" near "split", "on" or "other", for `Reverse split` and `One cancels other`, let
  `Split cancel` pass. Whole phrases are exempt now.
- `ORDTYPE`, meant for the order type, also matched `Record type`. Excluding every column with `NAME` in its name turned off
  the check of levels in an existing test.
- We compared the old and new reader on 24 small model-written files with the headers of brokers and exchanges, and on 355
  reformatted copies of five files. The first version newly refused a sentence as a type (`You bought ...`), a brokerage
  currency, a strategy named `Reversal`, fills with an order's and their own identifier, and full-width letters. These are
  read again. Three of the 24 stay newly refused: a dividend priced in pence with a total in pounds, `Executed Qty` twice
  for one order without another identifier, and a trader named `Lot`.
- Of 62 further model-written files with other spellings of the reader's faults, the first version accepted 41. A column is
  therefore also a status, a type or a currency if its first values are. 17 are still accepted, most because neither the name
  nor the values of a column are known: `Aktion` with `Kauf` and `Verkauf` beside signed quantities, `VWAP`, `Premium paid`.
  `ESTATE`, meant to exclude real estate from the statuses, also excluded `Trade State`.
- The property test found a case that no tester had: `Amount` was taken as the quantity beside `Anzahl`, because the
  sample check read `1.025` with a decimal point, and counted dividends as rows that disagree. It failed for 107 of
  40,000 inputs, and for none after the fix.

## Cost
`rankscan convert` of 3 million rows on 3 loaded cores, in three alternating runs, with all changes to the reader:

| Columns | Before, s | After, s | Before, MiB | After, MiB |
|---|---|---|---|---|
| Time and account | 0.53, 0.62, 0.62 | 0.78, 0.68, 0.70 | 95 to 105 | 101 to 103 |
| Time, ascending identifier, type, status, amount, venue | 0.72, 0.71, 0.94 | 1.09, 1.26, 1.42 | 84 to 92 | 118 to 126 |
| The same with random identifiers | 1.01, 1.03, 1.12 | 1.98, 1.95, 1.89 | 77 to 86 | 112 to 116 |

Tests: `UnusedColumnTest` and `ReformattingTest`.
