# Statements in which a row is not one trade

## The problem
Of 23 more published files, 5 were read exactly, 16 refused and 2 misread. Small copies showed four kinds of silent
error: options shared the book of their underlying, a multiplier appeared only in the amount, an order was added to its
executions, and repeated trades counted twice. Five errors advised a row filter that gave wrong books.

## Decisions
**A cancellation removes its trade.** Applying the opposite trade needs no memory, but charges the fee twice, and is wrong
if a split lies between the rows. Removal needs the trade to be unwritten, so all events are delayed by 65,536 rows. A
cancellation without a match is an error. Files repeat the trade's sign or negate it, so both match; two candidates with
opposite sides and no identifier are refused. At first a row with a side also removed a lone trade of the opposite side. That
trade may be the rebooking of an earlier day's wrong side, so it now needs the same identifier.

**The same rows find repeated identifiers.** A set of three billion identifiers takes at least 24 GB, and a Bloom filter
would refuse valid nights. A direct-mapped cache has no distance that a manual could state. A fixed number of rows is
independent of chunks and files. Longer overlaps are found by the time order and by a hash of each file's events. The
default is an error, because a repeated identifier may be a correction.

**Contracts need an option.** Appending the strike and the expiry automatically would rename the books of files whose
symbols already name the contract, and their opening files would no longer match.

**The amount is evidence only when it is far off.** Net amounts include fees, and totals may be in another currency. A
ratio of 1.9 or more, or near 0.1, 0.01 or 0.001, is refused unless the row's fees or exchange rate explain it. A multiplier
of 0.5 passes, and a tiny trade with an unlisted commission is refused. These thresholds are judgement, not fitted to data.
A total in Swedish kronor (ratio 10.42) and a charge of 0.1% were first told to multiply their prices. The advice now omits
`--ignore-column` only for a ratio above 1 that is an integer, or within 0.5% of a power of ten.

**`SS`, `BC` and `A` are not built in.** `BC` could be a cancelled purchase, and whether `A` is a sale depends on whose
side it is. A filter is advised only for a row without a symbol, or without a quantity, price and amount.

**A footer needs an empty row above it.** Otherwise the truncated last row `Big Bank` would pass as one. The first version
let a parsing thread start inside a footer that a repeated header then ended, and that thread skipped invalid rows. The
fuzzer's 3,000 standard inputs missed it; 5 of 8 runs of up to 40,000 short inputs found it, and 0 of 5 after the fix.
That a header ends a footer was itself a mistake: the rows of a section titled `Cancelled orders` became trades. So was
looking for numbers only in the event columns, which skipped a narrower section and an appended file with semicolons. All
three are now refused, at the cost of concatenated files that each have a footer.

## Cost
Each figure is a median for 6 million rows, as wall / user seconds, with the released reader's from the same alternating
runs in parentheses. The machine had 32 cores and other heavy jobs, so differences below 15% of wall time are noise. The
statement has a timestamp, ascending identifiers, an amount, a type and a status. Each line adds to the one above.

| Change | Runs | Timestamp and account | Statement |
|---|---|---|---|
| The new checks | 3 | 0.59 / 4.1 (0.51 / 3.8) | 1.08 / 6.2 (0.55 / 4.7) |
| Simple lines bypass libcsv, which took 36% | 3 | 0.63 / 3.1 (0.57 / 4.1) | 0.98 / 4.2 (0.57 / 5.1) |
| Another thread reads ahead | 3 | 0.49 / 3.1 (0.49 / 4.0) | 1.12 / 4.1 (0.58 / 4.9) |
| No index while identifiers ascend | 3 | 0.54 / 3.1 (0.53 / 3.9) | 0.71 / 3.8 (0.57 / 5.0) |
| Another thread writes; two store-forwarding stalls removed (not timed separately) | 5 | 0.51 / 3.2 (0.56 / 3.8) | 0.75 / 4.1 (0.60 / 5.0) |
| Chunks reuse their buffers | 5 | 0.45 / 3.2 (0.59 / 4.0) | 0.69 / 4.1 (0.57 / 4.9) |

In those last runs four plain columns took 0.29 s (0.31), quoted fields 0.46 s (0.51), and random identifiers 0.74 s
(0.59). Files with identifiers thus remain 21 to 26% slower on many cores, because one thread compares all rows. On two
cores they took 1.77 s (2.13), and 1.76 s (1.69) if random. Prefetching that thread's rows gave 0.66 s (0.62) and 0.78 s
(0.64), which is within the noise, and was not kept.

## Reformatted copies
We ran 476 automatically reformatted copies of seven files. Three with unchanged content were refused. A footer outside
the first column and a book's property in two Unicode forms are now read. The third has a second value in its footer's
full-width row, and stays refused, because it could be a trade that lacks its numbers.
