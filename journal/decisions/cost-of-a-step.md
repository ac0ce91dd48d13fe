# Trades are applied from their packed columns, and maps are sent without decimal zeros

## The problem
With a [large window](stalled-hosts.md), the night's steps are bound by processor time: 47 million events on each host, and 7 ns for each byte on the network.

## One loop for a run of trades
Decoding, pricing, applying and hashing were four passes with 128-bit columns in between, and only AVX-512 made them fast. A run of trades has one decimal exponent for each column, so its
notional and its fee are one 64-bit product times a constant. `apply_packed_trades` does all four in one scalar loop. Any run that does not fit takes the general path, with the same result.

| 24 million events, AVX2, a loaded machine | Before | After |
|---|---|---|
| Processor time of the four passes | 1,515 ms | about 600 ms |
| Processor time of the job | 3.2 s | 2.15 s |

Keeping the decoded events from `fold` for `apply` was rejected, unbuilt: a window of them exceeds the caches and needs fresh pages, and the packed columns are a fraction of their size.

## The encoding of affine maps
Money has 16 decimals, of which most are zero. The codec divides each field by a power of ten before it writes the integer.

| Bytes sent | Before | After |
|---|---|---|
| Trade files, 64 books | 40.0 MB | 18.2 MB |
| Generated events, 64 books | 57.7 MB | 38.5 MB |
| Generated events, 4,096 books | 264 MB | 170 MB |
