# Syntax is detected; meaning is declared

## The problem
The CSV reader had grown to 10,861 lines and 68 word lists. It took four columns, and then tried to prove from the names and values of all
others that they did not matter. Each find added a list or a threshold, such as "an amount within 5%, or a ratio below 1.9 that is not round".
Independent tests still got wrong books with status 0 from real layouts: MiFID's `AMND`, TAQ's `TR_CORR`, TRACE's `trc_st`, B3's update action,
FIXML's `TransTyp`, a change log's `Op`, share classes in `SymbolSfx`, futures months in `MMY`, and `account=` directories. In each, the deciding
column held codes such as `2` or `X`. No list can know them, so the default was wrong, not the lists.

## Options
| Option | Why not, or why |
|---|---|
| More word lists | Eight known ways to wrong books remained, and the lists also refused correct files |
| Refuse only unknown columns that vary | A constant `PriceType=1` changes all cash by a factor of 100, and a column is constant until its first cancellation |
| A warning | The old reader printed its unused columns, and the books were still wrong |
| **Refuse every column and code without a meaning** | Chosen. It costs one option for each harmless column, or one schema for each feed |

The schema is JSON with comments, because the project already links a JSON library. TOML or YAML would be a new dependency, and YAML reads the
codes `00`, `N` and `no` as other values. Repeated and unknown keys are errors, since JSON parsers drop them silently.

## Decisions within it
- **A few names need no declaration**, so ordinary files need no option. A fallback name such as `amount` is safe without the old rival lists,
  because any rival is now an unknown column. `account` became such a name: a file with two accounts was refused before, and netting is now the
  case that needs an option.
- **A key known only by its name is scoped by book, side and venue; a declared key is global.** Both sides of a trade share a `Trade ID`, and many
  venues number each symbol, so a global default would refuse ordinary files. But a FIX correction can change the book, so a declared key cannot be scoped.
- **`Cancelled` has no documented meaning.** It may describe an order, the cancelling row or the cancelled trade.
- **`--where` is no declaration of what it omits.** `--where status=Filled` would silently drop partial fills and busts, so an omitted row
  still needs a known action. `--where-not` names the value, and is one.
- **A null multiplier is an error.** The first version took 1, for shares among options. That books a future with a missing value at a fiftieth of its price.
- **A hidden file in a directory is an error.** The first version skipped it, as Spark does, but it is also what `rsync` writes during a copy.
- **An empty file needs `_SUCCESS` beside it.** Spark writes empty parts, and so does a failed delivery.
- **An ambiguous date stays ambiguous.** `03/04/2031` is stored with its possible layouts, and two times are ordered only if all common layouts agree. Refusing
  it would reject every one-day file of the first twelve days of a month; guessing would put a wrong date into exports. Allowing the year first
  in `28/01/27` made every month's end of such files ambiguous, so a reading that adds 360 days or more to the distance of two rows is dropped.

Heuristics remain only where they cause a refusal, or skip text that cannot be an event: titles, footers, comment marks and `Total` rows.

## Parsing a range by itself
A chunk needs its quote state, the file's layout, and a little of what earlier rows have shown.

- Quotes are strict, so the state is one of three values, and a range's transition can be computed without its predecessor. Tolerating a stray quote
  inside an unquoted field would need the whole field automaton, without the bit-parallel scan. A file with such quotes and no quoted field is read with the escape `none`.
- The layout follows from the first 256 KiB, whatever the chunk size is.
- Conventions of a whole file, such as the decimal separator or the sign of sales, are pairs of facts that exclude each other. A chunk is parsed from an empty
  state, and its facts are appended in order. On any conflict, error, footer or trailer it is parsed again from the true state. There is thus one code path for errors, and
  it knows the line. Errors as values with relative lines, the first plan, would have needed a second formatter and the truncation of batches.

Every unit test reads its text both whole and in about 40 chunks on three threads, and compares rows and messages.

## Speed
CPU time a row, for 3 million generated rows of 86 bytes in the page cache. The machine had a load of 30 to 90 on 32 virtual cores, so one binary varied by half;
the ranges are of three runs.

| Input | Parser alone, ns | Whole conversion, ns |
|---|---|---|
| The previous reader | | 3,980 to 4,070 |
| 64 books | 280 to 370 | 750 to 940 (six runs) |
| Another column order | 240 to 330 | 740 to 820 |
| All fields quoted | 330 to 470 | 810 to 950 |
| Random keys of 32 bytes | 270 to 350 | 980 to 1,070 |
| 50,000 books | 300 to 350 | 1,080 to 1,190 |
| zstd | 390 to 530 | 910 to 1,020 |
| A probe for this one row shape, with AVX-512 | | 110 to 150 |

**The budget of 300 ns for the whole conversion is missed.** The first version of the parser took 3,065 instructions a row (cachegrind). Word-wise parsing of
numbers, keys and times, a hash table with inline keys, a trie in place of joined book names, codes as bit flags, and trimming only blocks that have
padding brought that to 2,170. These were not measured separately. Forcing inlining gained nothing measurable.

The wrong guess was that a row-wise parser without allocations would come near 100 ns. The profile is flat: 550 instructions for tokenizing, 330 for two numbers,
330 for appending and looking up roles, 230 for the time, 210 for the key, 180 for two codes and 150 for the book. Each row pays for every role that it might
have, and for a load that must not pass its field's end. The next design should tokenize a chunk into offsets, in a padded buffer and with AVX2, convert one
column at a time, and leave to the present converter each chunk that has an unusual row. Decompression also runs under one lock, so compressed files do not overlap yet.
[Conversion by column](column-conversion.md) has since replaced this.

## What testing found
- libFuzzer, within a minute: a month name before a compact date wrote past the date's three numbers. Pseudorandom inputs had not reached it.
- The opening file's tests: the accounting zero `- €` had been lost.
- The old tests, on porting: a filter skipped a second header with swapped columns, `#` alone in an otherwise empty column hid a comment, and `下午` was skipped as punctuation.
- 148 respellings of two sample files (separators, titles, dates, number formats) gave no other books. An added column is refused by design.

## Lines
The reader and the schema have 6,400 lines with their commands. They and the [checks across rows](../../docs/reference/reconciliation.md) replace the 10,861, and libcsv.
