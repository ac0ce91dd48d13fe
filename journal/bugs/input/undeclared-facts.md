# Facts that the reader assumed

A second independent model tester reproduced the wrong books that the [first check](independent-check.md) had left. Each
input ended with status 0. Release 0.3 refused the examples of the first six rows, and accepted that of the last.

| Input | Cause | Rule | Rejected option |
|---|---|---|---|
| `--where kind=Trade` omits `Rückbuchung` | Ten prefixes decided what a cancellation is | `--where` omits no unknown value of its own column. The list is deleted. This also covers `Cancel` in a side column, which release 0.3 omitted | More words |
| The key 1000 as `1.000` | Zeros after a point were dropped | One to three digits and `.000` need `--decimal-separator`. With `comma` the key stays text, as `1.001` does, and the check of spellings compares it | Inferring the separator from the prices, which another program may have written |
| A negated cancellation, with keys that restart daily | The side selected an earlier day's trade | The side selects only between trades of one time or, without times, of one file | Refusing each cancellation on a later day, which is common. Hashing keys without the side, which sends every two-sided trade through the join |
| Newest row first, beside a report's `Timestamp` | A time with a date overrode the date column | A time with a general name must be on the row's date, or be declared | A tolerance of one day, which is a guess, and the usual delay of a report |
| An ignored `client`, and an undated split for each | Only dated events were compared | Undated ones are compared too | Names of owner columns |
| A second file without the ignored account column | The file was exempt | Its account is null | |
| A day delivered again with other last trades | The absence of the last event counted as proof of a new batch | A book that begins at its opening row's last time needs an option | Exempting keyed batches: a second delivery may lack a cancelled last trade, and a closing file has no other key |

The last rule reverts the first row of [needless refusals](needless-refusals.md). The scan for the last event remains, and
now guards `--row-order file`.

The first version of the date check refused `04/03/2031` beside a timestamp of April 3, because it compared only one
reading. It now accepts any reading.

**The cost** is refusals of correct files: a UTC `Timestamp` after midnight beside a local date needs `--time-column`, and
equal undated dividends beside an ignored column need dates or `--duplicates keep`.

**No input shows these:** equal events of two owners in an ignored column that have different times, or a time in only one
row; a day without dates that is delivered again with other last trades; and a cancellation that the user skips with
`--where-not`, or whose column is ignored.
