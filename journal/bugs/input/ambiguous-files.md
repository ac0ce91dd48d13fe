# Ambiguous trade files

## The problem
The first reader took four columns and ignored the rest. Files as brokers export them showed both ways in which that
fails. Some gave wrong books with exit status 0: `Market` held the exchange, `Amount` held the notional, rows ran from the
newest to the oldest, an order appeared once when placed and once when filled, and two accounts were netted. Others were
refused under every option: signed sales, no side column, `$100.00`, `Market buy`, deposits among the trades.

The rule now is that the other columns are evidence. They never enter an event, but they can stop the conversion.

## Decisions
**Weak column names.** Dropping `amount` and `market` would be safest, but the public BTC-USD file names its quantity
`amount`, and it must keep working without options. A list of rival names (`Code`, `Executed`) fixes the known files and
no others. So the first 20 rows are examined too: an `amount` is refused if it is within 5% of another column times the
price, and a `market` if another column of unknown purpose has text. At a price near 1 that test cannot tell the quantity
from the notional, so the other column must also fit better as the quantity than as the notional.

**Time order is checked for each book.** Checking the whole file would refuse files sorted by symbol, whose books are
right. Comparing only the first and last rows would miss a file of ascending days with descending rows. `01/02/2031` is
compared under both readings. A file is refused if no reading is ascending, or if one is wholly descending; refusing
whenever the readings disagree would reject ordinary files from the first twelve days of two months. A date in an unknown
form is an error, since skipping it would disable the check silently.

We did not add sorting by time. It needs an external sort, and cannot order rows of one date, which is all that many
exports have. `--row-order reverse` is exact for them. It stores the events and reads them backwards, and numbers the
books again, so the fingerprint equals that of the ascending file.

Times are read by a small scanner. `strptime` needs the format in advance and has no fractions of a second, and
libstdc++ 12 has no `std::chrono::parse`.

**A dividend with a quantity pays quantity × price.** One export writes `10, 0.5` for ten units, and another `1, 5.00`
for the same payment. The old advice to leave the quantity empty turned the second into 50. The alternative was to check
the quantity against the position, but a converter does not know the opening books, and the position on the record date
need not be the current one. The product is right for both, and is still an affine map. Every other message that advised
to drop or change a value was read for the same fault, and five were rewritten.

**Fractional splits stay refused.** 3/2 is not an integer coefficient, and whether a position is divisible is known only
after the scan. Rational coefficients would need a denominator in every map, for a rare event. The old advice, a close-out
and a trade, charged a fee and needed a price; a trade at price 0 needs neither.

**A convention holds for the whole file.** Negative sales, a trailing delimiter and a currency sign are each accepted if
all rows agree. A single negative sale may be a reversal, and a single extra field may be an unquoted `1,200`. Each is
state that is set once, like the decimal separator, so the speculative parallel parse needed no new mechanism.

**Compression** calls zlib and libzstd directly. Tests cut a file at every byte, and change every byte.

## Cost
Processor seconds for 30 million rows of 51 bytes, in three alternating runs on a loaded 32-core machine:

| Reader | User time | Wall time |
|---|---|---|
| Released | 11.3, 11.2, 10.0 | 2.16, 1.85, 1.68 |
| New, with the time and account columns ignored | 13.5, 12.3, 12.5 | 1.51, 1.41, 1.37 |
| New, with ISO timestamps checked and accounts | 17.9, 15.9, 17.8 | 2.24, 1.84, 2.07 |

The checks run on the parsing threads. The thread that orders the chunks now passes whole chunks to the writer, and no
longer stalls in the checksum (`shards.md`), so the wall time is about what it was. Those two were not timed separately.

## Reformatted copies
We ran 214 automatically reformatted copies of two trade files and an opening file. They found four kinds of fault:

- One symbol in two Unicode forms, in full-width letters or with a final period silently became two books. The manual
  had listed the first as a caveat. Normalising the stored names would change the fingerprints of existing runs, so names
  are stored as they first appear. Canonically equivalent rows share a book, and other names whose folded forms
  (utf8proc) are equal are refused. Leading zeros are folded too, because spreadsheets remove them.
- A file with only a header crashed the replay, whose vector then had no element.
- A row of totals became a book named `Total` in an opening file. A trade file without a side column has the same gap.
- `(5)`, `5-` and a typographic minus were refused. They matter now that quantities may be signed.
