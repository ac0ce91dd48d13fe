# Many books

## The problem
A clearing house has a book for each account and instrument, which makes millions. The replay is limited to 65,536, because every rank holds the names of all books, and a step's vector has an element for each.
[The eighth cluster](the-night-on-64-machines.md#the-answers) shows where that ends: 4,096 books cost the night little if the steps are long, and 65,536 cost it three times its time and 100 MB a rank.

## Built: `convert` chooses long steps
A step costs time for each book and partition, so above 256 books `replay` gives each partition at least one event for each book. On 64 machines that takes 4,096 books from 85 s to 6 to 10 s. `convert` did not
follow that rule, so its shards were replayed in the short steps.

A position limit makes the fees depend on the steps. The replay therefore keeps the standard steps with a limit, but it also takes the step count of shards. Simply lengthening those would have changed such fees, with no message.

| Option | Against |
|---|---|
| Refuse a limit on shards whose step count is not the standard one | It refuses `convert --steps N` with a limit, which is valid |
| Recognise the lengthened count by computing it again | An explicit `--steps` can equal it by chance, and would then be overridden |
| **Store that the book count chose the steps** | A replay with a limit first rearranges such shards |

The mark is an empty attachment, so the format's version is unchanged. The gain for shards was not timed by itself.

## Not built
Keyed state, a split for all accounts of a symbol, and `--append` were not attempted. The whole night had not been merged yet, and tests that failed by chance came first. The measurements suggest this order:

1. Share the tables of names and metadata among a host's ranks. They are about 80 MB a rank at 65,536 books, and load before the memory check.
2. Find what grows with the books in the stages `match` and `summarize`. They take 28 s with 65,536 books, against 2 s with 64.
3. Partition the carry by book. A step with 65,536 books takes 0.2 s on 128 ranks, and each partition stores its books' first states.
