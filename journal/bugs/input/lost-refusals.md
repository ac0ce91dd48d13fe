# Wrong books from files that release 0.3 refused

| Symptom | Cause | Fix |
|---|---|---|
| With `--expect-events`, a file cut within its last number, symbol or side, or just before an optional last value, gave books | The count was taken as proof that the file is complete, but a cut within the last row leaves it unchanged. A final delimiter counted as the end of a value | A used number needs its line end always, and a name or a side does with a count. The field that is checked is the last one written |
| A split in two files, once with a date and once with a time, applied twice. So did a dividend with and without its quantity, and a trade in files with different key columns and forms of time | Rows were grouped by their nanoseconds and quantity | They are grouped by what all files state, and then compared |
| Two exports with `ab1` and `AB1`, `002` and `2`, `12345670` and `1.234567E7`, or with and without a venue, booked a trade twice, even with `--duplicates skip` | Keys are bytes | A second pass refuses equal events whose keys fold to one value |
| `--ignore-column account` applied each account's split to the netted position. The upgrade step recommends that option | The check went with the inference code | Events of the whole position must have one ignored account. Beside any unused column, two equal ones at one time are refused |
| `--where type=Trade` omitted rows of the type `Cancel` | Only the documented codes counted | A few prefixes are a reason to refuse, and never give a meaning |

Folding keys in the join itself would cost no second pass. But it would merge keys that differ only in case, as base-64
identifiers do, and venues that each count from 1 would make every row a candidate. The pass hashes the event with the
folded key, so only real suspects are fetched. It runs only for several keyed files, or with a key scope. Its cost has not
been measured.

One more case was wrong in the release too: two keyless exports that are sorted by symbol and share a day. Neither ends
as the other begins, and no time decreases. They are now refused if every book that continues at its last time begins with
all its rows of that time. Refusing any equal row would have refused most pairs of files with dates only.
