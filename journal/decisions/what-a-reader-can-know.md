# Which wrong books a reader can prevent

## The problem
Five known issues gave wrong books with status 0. For each, the question was whether the input, or one fact that a user can
state, decides it.

| Input | Can a reader know? | Rule |
|---|---|---|
| A file is cut within its last field | Yes: the line end is missing | It is refused if a longer valid value would change the result, unless `--allow-missing-line-end` is given. An earlier list of roles had missed `Trade Cancel` cut to `Trade`, and every currency, time and kept value |
| A file is cut at a line end | No: it is a valid shorter file | `--expect-events`, a trailer or compression |
| An undated day is delivered again, and opens with its own closing file | It knows that nothing shows the order | A book with a `last_event` continues only with dates on both sides, or on request. `--date` gives undated files one |
| An ignored column names two owners of equal splits at different times | It knows that the column is unread, and that the events are equal | Refused at any distance, unless `--single-owner` states that no such column is an account |
| A declaration is false, or no column marks a reversal | No: the same bytes are a correct input of another feed | |
| Keyless rows repeat scattered rows of another file, in order | No: two equal fills have the same bytes | Across nights, the rule for dates now covers it |

## Rejected options
- **Refusing every last field that is read.** It refused a typed file that ends in `buy`, or in the empty price of a split. A code is
  now compared with its completions among the documented and declared codes, the filters and the null markers. A completion
  that would itself be refused, such as `buy limit`, does not count: otherwise no code could end a file.
- **`--expect-events` as the statement that the last row is complete.** A truncation within that row keeps the count, so the users who
  check most would get `18` for `187.25`. Release 0.3 refused that case.
- **A hash of each book's first event in the closing file.** A second delivery may differ there too, and two nights would no
  longer give the closing file of one long night.
- **Only `--row-order file` for undated nights.** A script would pass it every night, and the redelivery would pass with it.
  A script that passes the business date is refused on the day of the mistake.
- **`--duplicates keep` for equal dividends.** It also turns off the checks of keys and files, and a week of equal financing
  charges is ordinary.
- **Comparing the ignored values of the two rows.** It would accept some correct files without an option, but descriptions and
  row numbers always differ, and every row would carry a hash of its unread fields.
- **Refusing all equal keyless rows of two files.** Almost every divided file without exact times has some. Its override would
  turn off the checks that find real overlaps.
- **Requiring an event count for all plain files.** Few feeds state one, so users would compute it from the damaged file.

## The cost
A typed file that ends in a number without a line end, an undated second night, and a month of equal financing charges beside an ignored
column each need one edit or option. The message names it.

## The exact refusals of release 0.4.0

The manual lists these by kind, because each message names its cause and its fix.

| Row | Effect | Refused if |
|---|---|---|
| Cancellation | Removes the trade. Neither row pays a fee or counts for `--expect-events` | No earlier row of the input has the key; the trade is already cancelled; or a stated book, side, quantity or price is neither the trade's nor its latest correction's |
| Correction | Replaces the trade's book and values. The event keeps the trade's key, time and index, so a split between the two rows applies to it. A later row may name the trade or any of its corrections | No earlier row has the key; the trade is cancelled; or only the trade has a declared fee |
| Reversal | As a cancellation if the trade is in the input. Otherwise it books the opposite trade, and refunds the fee | See below |
| Repeated key | None with `--duplicates skip`; another trade with `--duplicates keep` | Neither option is given. With `skip`: its values or its time differ, or it repeats a trade but not that trade's last amendment, and so may book it again |

| Refused | Override |
|---|---|
| A time that decreases within a book, also across files; a sequence number that does, unless the time is later; or two times of a book that cannot be compared | `--row-order file`, or `--merge-by time` |
| An event whose `Time`, `Timestamp`, `Datetime` or `Time (UTC)` is on another day than its date column, and so may be that of a report | `--time-column` or `--ignore-column` |
| A file whose times only decrease, and that has an event other than a trade | `--row-order reverse` or `file` |
| A file whose name has a lower number than the previous one, as `part-2` after `part-10`, unless all its times or sequence numbers are later | `--row-order file` |
| A file that is given twice, or has the same events as an earlier one. Another first time distinguishes them, and so do other keys unless the times of day are equal too | `--duplicates keep` |
| A file that begins with the last rows of the previous one, or whose two or more rows are a consecutive part of it, or whose books all begin with their rows of their last time in it, if they lack keys | `--duplicates keep` |
| Rows of two files with equal values and times, and without keys in the same columns. This covers splits, dividends, financing and close-outs with a time or its date; and all rows if the files have different key columns, or with `--duplicates skip` | `--duplicates keep` |
| Equal rows whose keys differ only in a null part or, in two files, in letter case, leading zeros, punctuation or an exponent | `--duplicates keep` |
| Two equal splits, dividends, financing events or close-outs of a whole position, at any times, if a column may name two owners: one that is ignored, kept, a key scope, or selected by several values | `--single-owner` |
| Any such events for two values of an ignored account column, which is null in a file that lacks it | |
| Two currencies in a book | |
| CSV from a pipe, whose writer may have failed | `--expect-events`, or a declared trailer |
| An uncompressed file without a final line end, if a longer last field would change the result: an unquoted number, name, key, time or kept value that its row uses, or a code that begins another, as `Trade` begins `Trade Cancel` and `S` begins `Stop buy`. `--expect-events` cannot reveal such a truncation | `--allow-missing-line-end` |

The order is that of the final events, so the time of a cancellation or a correction is not checked. Neither is that of
a reversal if it equals its `original-time`.

With `--merge-by time`:

| Refused | Fix |
|---|---|
| An event without a time | Add it |
| Dates beside times of day; times with a zone beside times without; zones whose offsets are unknown and differ | Write all times as in `2031-03-14T16:00:00Z` |
| A date whose day and month could be exchanged | `--date-order` |
| A binary file or shards among the inputs | Merge the original files |

Against the opening books:

| Refused | Override |
|---|---|
| A book whose first time is earlier than the last time of its opening row, if both have a date | `--row-order file` |
| A book with a `last_event`, if that time or its first one has no date | `--date` in each night, or `--row-order file` |
| A book that begins at its last time, as both a second batch of one date and a second delivery do | `--row-order file` or `--duplicates keep` |
| Such a book, even with `--row-order file`, if it has the opening row's last trade or event | `--duplicates keep` |
| A book that may begin at that time because only one of the two is a date, is rounded or has a zone; or that does if release 0.3 converted either input, or if the host has only its share of the shards | `--row-order file` |
| Trades whose last events all opening books already end with, or whose first event one of them does | `--duplicates keep` |
| Another currency, or a name that only looks like that of an opening book | `--symbol-case` for the name |
| A stated amount of a dividend, financing event or close-out that is not position × price | |

Within a file:

| The file has | Fix |
|---|---|
| An unknown column, side or action, or two candidates for a role | An option or a schema |
| Rows that are not events, such as deposits or totals | `--where-not` |
| Sales with both signs, or a negative purchase | Write a reversal as the opposite trade |
| `1,234`, or `1.234` in a file that is not comma-delimited, and no number that settles it; a key such as `1.000` | `--decimal-separator` |
| A price that may be in 32nds, such as `110'165` | Write decimals |
| A time in an unknown form | Declare its format |
| A symbol, account or key such as `#N/A` or `1.23457E+11` | Write it in full |
| A row with more or fewer fields than the header, or a misplaced quote | Quote the field |
| `#` or `//` before a symbol, or at the start of only some rows | Remove those rows, or declare `comment_prefix` |
| An event or another table above the header; rows after a footer | Put each table in a file of its own, or declare `header_line` |
| A spreadsheet, or a symbol that is not UTF-8 | Save it as CSV in UTF-8 |
| Arrow, zip, tar, xz, bzip2, LZ4 or UTF-16 | Pipe it in with the command in the message, and `--expect-events` |
