# Fewer partitions for a slow host: built, measured and removed

## The problem
In [a night on 64 machines](../where-the-time-goes.md), one host took three times as long as the median for the same work, and the others idled for half of the run. Tasks already go to
whichever host is free. But each host received a 64th of the events, and ran a 64th of each step.

## Options
| Option | Verdict |
|---|---|
| Evict the slow host | It exists. But the host's files and parsed blocks leave with it, a recovery is needed, and four others get 25% more whatever their speed |
| Move some of its ranks | Each moved chunk is a further endpoint in every scan, and needs a vote. Not built |
| Change the shares during the steps | It would follow slowness that comes and goes, but the events are already stored. Not built |
| Give its ranks fewer partitions, when the data set is written | No process moves, and a rank without a partition already worked. The result depends only on the partition count |

## The design
Each leader keeps its rate in the latest stage that was long enough, relative to the median. A data set's first attempt turns those into weights, and its commit record stores them, so that
a loop, a restarted rank and a later job all run a partition where it is stored. Ranks with different weights would run a partition twice, so a loop compares their hash with its other settings.

My first version had 64 levels, and spread a slow host's share over all others. That shifts every host's boundary, and cuts the groups of 16 partitions whose output shares one set of states, which the
output's author estimated at 2.7 bytes a record. Now whole quarters move, from the host with the longest expected time to the one with the shortest, while that gains a tenth.

A slow host still stores its full share of second copies, because those follow the takeover's fixed partners.

## Measured
That version (28e988cc) let a host have from one to six quarters. On 64 machines most hosts got another share than the default, and the copies of the heavy ones met on a few partners, so that hosts stored from
4 to 13 quarters instead of 8. In one night the busiest host of the steps was one that had been *given* work for being fast in the parse. The slow hosts used about as much CPU time as the median one, so
much of that cost does not depend on the events.

A second version (c5d70f4c) took work only from hosts below 70% of the median speed, and gave no host more than five quarters. Alternating on one cluster:

| Seconds | Without weights | With them |
|---|---|---|
| Whole night | 46.3, 56.3, 54.1* | 60.3*, 50.8, 51.1* |
| Steps | 11.6, 15.6, 12.7 | 14.9, 12.4, 11.6 |
| Pack | 9.1, 11.6, 13.1 | 16.8, 9.6, 11.8 |

The runs marked * had an eviction. **No gain shows, so the weights are removed.** My guess had been that slowness lasts, as it had for one host of the first run. But it is mostly stolen time, which moves between
hosts within seconds, so the parse predicts little about the steps. A host that stays slow is evicted. Weights might pay on machines of different types, which was not measured.

The next cluster did have one host that needed twice the CPU time in all runs, which bounded the steps and was not evicted. The comparison was not repeated there.
