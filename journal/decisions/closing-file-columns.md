# What a closing file records

## The problem
A closing file had only names and balances. One that had lost a row opened silently, a night could be applied to its own closing books, and yen were added to dollars. The opening
reader guessed from sums whether a row `Total` was a book, and from word lists whether a column marked a short position or a client.

## Options
| Where the facts go | Result |
|---|---|
| A comment line or a trailer | No longer a plain table for a database or a data frame |
| A second file | It is lost when the first is copied, and two files cannot be replaced atomically |
| **Columns, with the row count in each row** | Plain CSV. Any lost, added or total row contradicts the count |

The input is recorded as a hash of each book's last events, and not as its fingerprint. The closing file of two nights then equals that of one replay of both.

A file without books has no row for the count. It keeps the earlier header, so a header with `book_count` and no row is always a truncation. I assumed that the count as the last
column detects every other truncation. A test of all prefixes found the exception: cut after the first digit of 11, the file has one row and the count 1. The last line must therefore end.

## Totals and comments
With a count every row is a book. Without one, a handwritten file may not have such a name. Earlier closing files must still open, and `TOTAL` is a ticker, so
`migration/` refuses it only if it has the sums of the rows above it. That is still an inference, but it only refuses, and one column overrides it.

## Network file systems
A writer listed its staging directory again whenever an entry had vanished. sshfs caches a listing for 20 s, so the loop spun: a replay of 1,000 events took 21 s. It now skips a name
that it has found missing, since such a file can no longer be published. Eight runs on four mounts took at most 1 s each.
