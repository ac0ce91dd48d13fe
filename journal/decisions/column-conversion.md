# The usual rows are converted by column

## The problem
The parser took 330 to 400 ns a row, the largest CPU cost of a night. Its profile was flat: each row paid for every role that it
might have, and for loads that must not pass a field's end.

## Options
| Option | Why not, or why |
|---|---|
| Tune the row converter further | Earlier tuning had gone from 3,065 instructions to 2,170 |
| Leave each chunk with an unusual row to the row converter | The earlier plan. One cancellation in 4,096 rows is in half of all chunks |
| A second, complete parser by column | Two definitions of each rule and message |
| **Accept by column only what repeats an earlier decision** | Chosen. The row converter reads each other row, in order |

The column converter decides nothing. Codes and books are looked up in the caches that the row converter fills. A time matches the
pattern of one that the time parser has read. A sign or a separator is accepted only once the file's state has recorded it. Numbers
and keys use the row converter's own functions. So it has no error, and changes no state. The row converter adds a new book, in the order of the rows.

Fees, amounts, multipliers, references and sequence numbers relate several fields. The row converter's functions read them for each
accepted row, which is why such files gain little.

## What each change gained
`parser_benchmark` on 3 million rows of `generate_trades`, on one core of a Xeon with AVX-512. The machine had a load of 30 to 125 on
32 virtual cores. Times are of three alternating runs. Instructions are from cachegrind, which takes the AVX2 path.

| Change, each on top of the previous ones | Instructions a row | ns a row |
|---|---|---|
| The row converter | 2,170 (an earlier count) | 327 to 397 |
| Blocks of 256 rows, by column | 1,370 | 187 to 227 |
| Columns as views of the index, in place of copies | 1,295 | 206 to 222 |
| The index with AVX-512 or AVX2, and a short path for blocks without quotes or spaces | 1,124 | 165 to 177 |
| One multiplication chain for a number of up to 8 digits | 1,088 | 137 to 169 |
| A loop for keys of one or two parts | 982 | 151 to 156 |
| Lookups by column, in nearly empty tables (0.34 fewer mispredictions a row) | 973 | 132 to 141 |
| No stalled copy of a time; vectorised flags (a later set of runs) | 942 | 118 to 126 |

Single steps are within the noise of the times, and the views gained nothing measurable. My wrong guess was that the first version
would take 600 instructions. The baseline instruction set has no `popcnt`, and each store of a byte made the compiler reload every member.

| Input | Before, ns | After, ns |
|---|---|---|
| `generate_trades` | 330 to 399 | 97 to 126 |
| Another column order | 298 to 381 | 128 to 131 |
| Random keys of 32 bytes | 273 to 406 | 86 to 142 |
| 50,000 books | 354 to 441 | 107 to 172 |
| Unix timestamps | 340 to 481 | 90 to 107 |
| Padded symbols | 239 to 409 | 134 to 186 |
| All fields quoted, and CRLF | 407 to 474 | 154 to 210 |
| With a currency, fee, amount, reference, sequence number and kept column | 420 to 629 | 343 to 442 |
| zstd | 479 to 550 | 203 to 270 |
| gzip | 701 to 737 | 339 to 449 |
| Parquet, with its helper | 703 to 863 | 459 to 572 |

## The roofline
A probe for this one row shape took 93 to 123 ns in the same minute, and that includes a join of the keys. The parser alone thus costs
about what the probe's whole job does. What remains: numbers 21%, lookups 20%, the index 14%, reading 11%, times 10% and keys 9%. Numbers
and lookups are scalar; eight rows at once with AVX-512 might save a quarter, at the cost of a second definition of each.

`zstd -t` takes 153 to 193 ns a row, so decompression is the larger part of a zstd file's cost. About 20 ns of it is the copy out of the
decoder's window, which only a deprecated interface avoids. Chunks of 32 KiB to 1 MiB made no difference. A frame is sequential, so one
compressed file cannot go faster than that on any number of threads; separate files do.

## The whole conversion
`convert` on one core, under a load of 100 to 160, in ns of CPU time a row. "Before" is the row converter with the checks in one process;
"after" also has the distributed stages.

| Input | Before | After |
|---|---|---|
| `generate_trades` | 823 to 846 | 596 to 613 |
| Another column order | 909 to 929 | 565 to 640 |
| All fields quoted | 935 to 1,044 | 700 to 765 |
| Random keys of 32 bytes | 1,115 to 1,285 | 900 to 940 |

**The target of 300 is missed.** The parser is now a fifth of it. The rest is flat: key hashes, packing and three unpackings of the spool,
the encoding of keys and events, and the kernel's copies and page faults take 30 to 80 ns each. Reaching 300 needs fewer passes over the rows.

With 50,000 books, each book costs microseconds in each block, and 3 million rows have blocks of only 131,072. Three runs of each step:

| Change | ns a row |
|---|---|
| None | 1,570 to 1,746 |
| Flat hash tables for names | 1,616 to 1,686 |
| Reserved and prefetched histories | 1,573 to 1,576 |
| A new book does not reject its row | 1,403 to 1,470 |

## Testing
A seeded test writes feeds with random columns, spellings, quoting and faults, and compares the rows, the state and the error with those
of single rows. 10,000 feeds agreed. Of 18 faults that were put into the column converter, the first generator missed six, because its
files showed each convention in their first rows or never had the odd value. With late conventions and six directed rows, it finds all.

## A later search for time in the parse
A profile of 24 million rows in zstd files had 30% of the whole replay in zstd, and another 5% in its calls of `memmove`. No function of the
parser had more than 4.4%. I guessed that most of those calls copy the window out; a sample of their callers showed that 0.8% do, and
that 4.4% are inside the decoding of sequences. A longer ring buffer should make matches across its end rarer, so I timed the interface
without buffers on one file, nine times alternately:

| Decoder | Best, ns a row | Mean |
|---|---|---|
| `ZSTD_decompressStream`, as the parser uses it | 90.5 | 93.9 |
| A ring of 2.25 MiB | 90.0 | 92.4 |
| 8 MiB | 86.1 | 92.4 |
| 8 MiB of huge pages | 85.3 | 89.3 |
| 32 MiB | 97.9 | 109.4 |

The best gains 5 ns of about 200, with an unstable interface, so nothing was changed. Two slow paths of other files were removed: a second
spelling of a directory's value sent every row to the row converter, and the name of an original time's column was parsed for each amendment.
