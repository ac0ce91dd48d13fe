# Trade input

All figures are from a 32-core, 2.6 GHz AMD EPYC with other jobs running, and files in the page cache.

## Scales and fees
The public BTC-USD trades have quantities with 8 decimals. Quantities and prices get 8, and cash 16, so a product is
exact. A fee in fractional basis points needs up to 8 more. Giving fees their own scale fails because settlement moves
fees into cash, and would need a fractional coefficient. Giving cash 22 decimals multiplies the 64-bit coefficient of a
close-out by 10^6, which overflows at a price of about 92,000. So each trade's fee is rounded at 16 decimals, before it
enters a map, which is independent of the process count. `compute_fee` avoids 128-bit division by splitting its factors.

## How a rank reads
In the nightly run a rank reads about 37 events a step, and its next ones are 3.6 MB further on. We wanted no system call
for each step, and expected `mmap` to give that. At that stride every step faults on a new page, and also allocates a
page table. Reading and checking 37 events, over 666 steps of a 2.4 GB file, three runs:

| Method | ns a step | Page tables |
|---|---|---|
| `pread` of the exact range (kept) | 1,725, 1,734, 1,591 | none |
| `mmap` (half of the passes with `MADV_RANDOM`) | 4,698, 4,298, 4,176 | 2.7 MB: 4 KiB a step |

Over 20,000 steps and 4,096 ranks those page tables would be over 300 GB unless ranks kept unmapping, and a truncated
file would raise SIGBUS. Read-ahead cannot help, because the bytes in between belong to other ranks. A file transposed
for one process count and step count would avoid the call, but could not be reused. So one `pread` a step remains; the
second pass over the same range reuses the buffer.

Each event has its own checksum, seeded with its index, because a block checksum would make a rank read and hash its
neighbours' events too. It takes the four bytes that alignment would have wasted. Sequential reading with checks costs
9 to 12 ns an event.

## Conversion speed
The sequential converter took 380 to 440 ns for a row of 48 bytes: 20 minutes for 3 billion rows. The profile had 45% in
libcsv's byte-at-a-time loop, 9% in decimal parsing and no other item above 6%, so tuning our half could not reach 2.3x.

Instead, threads parse 1 MiB chunks speculatively. Three things make CSV sequential here: a line break may be quoted,
books are numbered by first appearance, and the decimal separator is inferred. A chunk's events are used only if it began
and ended between rows and changed no parser state; otherwise it is parsed again in order. Errors and their line numbers
therefore always come from the sequential path.

| Rows | Sequential | 16 threads |
|---|---|---|
| 10 million (alternating runs) | 3.80, 4.42, 3.75 s; 7 MB | 0.53, 0.72, 0.59 s; 44 MB |
| 100 million | not run | 4.34, 4.03, 4.25 s; 44 MB |

### Files that fell back to one thread
That design was fast only on the file that it was measured on. Three other kinds of file took 3 to 5 times as long:

- Real symbols have a long tail, so nearly every chunk added one, and was parsed twice. Each thread also copied the whole
  symbol table. Now a thread starts with an empty table, and the ordering thread renumbers its books: one lookup for each
  distinct symbol of a chunk. If a symbol conflicts, the chunk is still parsed again for the error and its line.
- A chunk was cut at the last line feed, which is usually inside quotes if rows have quoted line breaks. Strict CSV has
  quotes only in pairs, so their parity finds the last real row end, in one vectorised pass.
- A chunk never ended at a carriage return. It may now, unless that is the last byte read, or a line feed follows.

Each change affects one row of this table. Seconds for 3 million rows, in three alternating runs on 8 cores that other
jobs were using:

| File | Before | After |
|---|---|---|
| 8 symbols, LF | 0.25, 0.31, 0.27 | 0.35, 0.29, 0.30 |
| 9,900 symbols with Pareto frequencies | 1.44, 1.77, 1.52 | 0.40, 0.32, 0.36 |
| A quoted line break in each row | 0.86, 0.85, 0.80 | 0.29, 0.31, 0.31 |
| CR line ends | 0.93, 1.51, 1.47 | 0.31, 0.31, 0.29 |

The plain file costs about 5% more processor time (1.16, 1.27, 1.35 s against 1.27, 1.34, 1.37 s), near the noise.
libcsv remains the limit; we kept it rather than maintain a tokenizer.

### Writing
`--output` needed no work: 1.40, 1.50 and 3.13 s for 1,832 MiB, where `dd conv=fsync` took 1.08 to 1.29 s. The gap was in
printing records as CSV, at 650 ns a record, through fmt's 128-bit formatting and three strings for each row. Splitting a
value once at 10^19 and appending rows to one buffer cut the processor time for 3 million records from 2.14, 1.93 and
1.85 s to 0.53, 0.55 and 0.51 s. The two changes were not timed separately.

## Ambiguity
- `1.234` is read under an assumption that some other value of the file must confirm. Reading the file twice would also
  resolve a wrong assumption, but rules out pipes; that case asks for `--decimal-separator`.
- libcsv runs in strict mode. In lenient mode an unclosed quote in an ignored column swallows the following trades.
- A row must have as many fields as the header. Ignoring extra fields would read an unquoted `1,200` as quantity 1 and
  price 200. Our first version still did that when the header ended with a delimiter; that is now an error.
- Everything above the header was a title. A short file that had been through `sort` or `tac` thus lost its rows without
  a message; no reformatted copy below had that form. A row above the header that has a valid side is now an error.
- `sell` with a negative quantity is an error, since exports use it both for a sale and for a reversal.

Of 146 automatically reformatted copies of two sample files, 100 gave the original fingerprint, two had only a header and
gave no events, and 44 were refused with the cause: values that are not numbers or sides, rows of totals or units, empty
files and the like. None was misread. One refusal is a choice: a file with decimal commas in one column and points in
another.

Two minutes of libFuzzer on each reader under ASan and UBSan found nothing. The CSV target also compares the concurrent
parse with the sequential one.
