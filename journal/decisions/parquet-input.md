# Parquet rows pass through the CSV parser

## The problem
Parquet input needs every role, check and message of CSV. Arrow is linked only by a helper process.

## Options
| Option | Why not, or why |
|---|---|
| Typed columns into row batches | The fastest, but a second converter for each role and type. Strings still need the first, since many files store numbers and times as text |
| Arrow's CSV writer | It refuses nested columns, and has no rule for rounded doubles or a declared decimal comma |
| **The helper writes canonical CSV for a range of row groups** | Chosen. One grammar, and the helper knows no role: it is told only which columns are numbers, and which are unread |

The helper uses Parquet's column readers, and not Arrow's arrays, whose conversion of `INT96` either drops nanoseconds or wraps
after the year 2262.

## Where text could have changed a value
- A typed 1.234 under `--decimal-separator comma`, or beside a string column with commas, would be read as 1234. The helper writes
  the declared separator, and no sample selects another.
- The shortest text of a double with 16 or 17 digits can have 8 decimals, and yet not be what its writer had. Such a number is
  written with all its binary digits, so the parser accepts it only if it is exact.
- A 32-bit float has lost digits before it is read, and nothing shows which. The type is refused.
- A line end in a string would shift the row numbers, so these files count rows.

## Ranges
A caller divides a file by its size alone. Row groups get offsets in proportion to their rows, because their true offsets need
not ascend.

## Speed
A row of nine columns takes 460 to 570 ns, of which the parser has about 120; formatting is the largest part. Copying
fields in fixed sizes and caching the date together gained about 100 ns. Each start of the helper costs 45 ms, and a range needs two,
so a directory of many small files is slow.
