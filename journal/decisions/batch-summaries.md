# Order, currency, amounts and nights as summaries of batches

## The problem
The checks across rows ran on one thread, row by row, and none reached beyond the input: a night could be applied to its own closing
books, and yen were added to an opening book in dollars. A conversion on many hosts needs checks that combine.

## A scan, and a second look for the error
Each batch yields a summary for each of its books: first and last time and sequence number, currency, the last event that depends on the
position, and the earliest reversed trade. A row is a summary of length one, so one function finds the conflict for rows, batches, stored
inputs and opening books. A summary shows that a batch has a conflict, but not which row has the first. That batch alone is run again
from the true state. The error therefore depends on neither threads nor batch sizes, which the fuzzer checks. After a parse error, the
rows before it still pass the join and the scan, because they may have an earlier one.

The checks see the final events. Checking raw rows was the first plan, but a skipped overlap goes back in time, and a cancellation
may have its trade's time.

A date equals every time of its day, so comparing neighbours is not transitive: 10:00, the date, 09:00 would pass. A time therefore
replaces its date in a summary.

## Stated amounts
The amount of a dividend must be position × price, and a conversion does not know the opening position. Earlier formats stored every such
row, in two lists, with a spill file for reversed input. But the position is an affine function of the opening position, so each amount
confines that to an interval, or to two if the amount has no sign. A summary keeps only the rows that narrow the set, which is usually
one for a book. The worst case is a long monotonic sequence of prices, where each row narrows it a little.

## Recognising a night
| Recorded in the closing file | Result |
|---|---|
| The input's fingerprint | Misses the last file of a night given again. Two nights no longer give the same closing file as one long night |
| A hash of each book's last event | Refuses any two nights without times that end with a settlement of fees |
| A hash of each book's last trade, and one of its last event | Chosen. The night is refused if all its books end as their opening rows do |

Times are compared too. The first rule accepted an equal time if the night also had a later one. A cumulative export of two days with
dates only passes that, so a book's first time must now be strictly later. The cost is that a second session of one date, or a night
that is cut within one timestamp, needs `--row-order file`.

## Reversals
The opposite trade is right only if no split, dividend, financing event or close-out has used the position since the original trade. The
closing file records the time of the last such event, and the reversal needs the trade's own time if there is one. At first the time of a
reversal was exempt from the order, since some feeds repeat the trade's time there. A reversal that is delivered again the next night
would then apply twice, so it is exempt only if it equals the declared original time.

## What no check can see
A closing file has [few keys](what-a-closing-file-can-show.md), so a night that repeats only a middle part of the previous one under later
times passes.
