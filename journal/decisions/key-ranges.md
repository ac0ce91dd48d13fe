# Ranges of keys instead of their hashes

## The problem
Each row sent eight bytes to the owner of its key's hash. On 64 machines a byte cost 7 to 9 ns of CPU time, and receiving and matching the hashes was a fixed share of each
host, which the slowest hosts took three times as long for. `match`, `fetch` and `join` took 17 s there. A key's text was also processed five times: for the spool, for two
hashes, for the annotation hash, and for the run encoder. That was about 140 of a conversion's 690 ns a row.

## The design
A batch's keys are split once into **patterns** and numbers. Both hashes of a key are decimal numerals modulo 2^61 − 1, in which a letter is a large digit. They are thus affine in a
pattern's number, and equal for the split and the plain form, so no result depends on whether a batch could be split.

The folded hash keeps the order of a counter. A block therefore describes its new trades by a few ranges, and knows whether each was strictly monotonic.

| The ranges show | What happens |
|---|---|
| That no value of a block can repeat | It sends no hashes. An amendment's key is looked up in the one block whose range has it |
| That of all blocks, and no amendment is a reversal or a correction with its own key | `match` sends each amendment to that block, whose task runs the join. There is no `fetch` and no `join` |
| Anything else | The blocks concerned send hashes in the stage `hash rows`, and the join runs by partition |

The ranges only select the rows that the one exact join compares. The join of a block runs again in `pack`, which is cheaper than a data set of edits.

## Options
| Option | Why not |
|---|---|
| Hashes that keep the low bits of a counter, sent as differences | Not built. The two tags alone take 12 bits, so a row would take about 3 bytes, and `match` would still visit each |
| Hashes from the parse, for a block that proves to have no ranges | Such a block may repeat a key of any other, so the others would need a second round anyway. Random keys now pay for a stage and a read of the spool instead |
| A range for each book and side, which are the scope of an undeclared key | 512 ranges for each block of the night, which every host would keep. Books that count in one range are hashed |
| A bitmap, for counters that are nearly in order | Not built. Such files also overlap at their ends |
| Whole rows of the candidates in the tasks' results | Each host would receive all 1.5 million of them |

## Measurements
On 64 machines, in different clusters and together with a new runtime: the parse sent 2 MB from each host instead of about 400, and `match` took 0.5 to 0.8 s instead of 9.7 s.
`fetch` still took 4 to 6 s for 6 MB, because each of its 3,000 tasks sent a few rows to each host. That was the reason for the join by block.

On one machine, splitting the keys, the ranges and the columns of [the conversion's CPU time](conversion-cpu-time.md) together took 678 to 480 ns a row, in one profile each. They were one change.

## Which blocks send hashes

Most keys are a constant text with a counter, such as `XNYS-00000123456`. A block records the least and the greatest number of each
such text. If each counter only rises or only falls within the block, and no other block's range overlaps it, none of its keys can
repeat. Such a block sends no hashes. The result and the messages are the same either way.

| Keys | Blocks that send hashes |
|---|---|
| One counter, or one for each prefix; up to 64 prefixes in 256 KiB of text, and 128 in a block | None |
| A counter that steps back, or files that overlap | Only the blocks concerned |
| Venues, books or days that count in the same range without a prefix; both sides of a trade under one key | All that overlap |
| Any block with other keys, such as UUIDs | All |
