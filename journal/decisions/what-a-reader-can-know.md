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
