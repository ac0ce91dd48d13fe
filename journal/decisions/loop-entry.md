# A loop is entered, re-entered and committed in few calls

## The problem
A call of 4,096 ranks on 64 machines takes 15 to 55 ms. A recovery made 43 of them before its first step, of a budget of 1.2 s for the whole failover. Every rank also gathered the committed range of
every other rank.

## The decision
| Calls of all ranks | Before | After |
|---|---|---|
| First entry of a replay with output | about 26 | 9 or 10 |
| Re-entry | 43 | 13 or 14 |
| Final commit | about 34 | 15 |

- A gather of bytes is one call. It also carries maxima, so flags and the wait for a background task need no call of their own.
- The ranges of a commit record reach only the ranks that write it. The lists that remain on each rank have one entry for each host.
- A short carry travels with the offer of its snapshot. A long one is encoded, and only lane leaders decode it. An initial carry that is equal on all ranks is not sent.
- A rank ends its turn once the epoch has failed, instead of finishing its batch.

With 6 hosts on 4 loaded cores, the re-entry took 336 ms instead of 511. A recovery repeats at most one window, which holds 0.6 s of work at most.

## What remains
- With 65,536 books, the re-entry takes about 0.8 s, most of it for the start of the new ranks.
- Deferred commits for the calls of the output store were rejected, unbuilt. Each of those calls decides what the next one does to the disk.
