# Fewer partitions for a slow host

## The problem
In [a night on 64 machines](../where-the-time-goes.md), one host took three times as long as the median for the same work, and the others idled for half of the run. Tasks already go to
whichever host is free. But each host received a 64th of the events, and ran a 64th of each step.

## Options
| Option | Verdict |
|---|---|
| Evict the slow host | It exists. But the host's files and parsed blocks leave with it, a recovery is needed, and four others get 25% more whatever their speed |
| Move some of its ranks | Each moved chunk is a further endpoint in every scan, and needs a vote. Not built |
| Change the shares during the steps | It would follow slowness that comes and goes, but the events are already stored. Not built |
| **Give its ranks fewer partitions, when the data set is written** | No process moves, and a rank without a partition already worked. The result depends only on the partition count |

## The design
Each leader keeps its rate in the latest stage that was long enough, relative to the median. A data set's first attempt turns those into weights, and its commit record stores them, so that
a loop, a restarted rank and a later job all run a partition where it is stored. Ranks with different weights would run a partition twice, so a loop compares their hash with its other settings.

My first version had 64 levels, and spread a slow host's share over all others. That shifts every host's boundary, and cuts the groups of 16 partitions whose output shares one set of states, which the
output's author estimated at 2.7 bytes a record. Now whole quarters move, from the host with the longest expected time to the one with the shortest, while that gains a tenth.

A slow host still stores its full share of second copies, because those follow the takeover's fixed partners.

## Measured
The weights were not timed by themselves. In the first run with them, the slowest hosts still used as much CPU time in the steps as the median one: the cost of a host's 64 ranks dominated that of its events.
The set of slow hosts also changed within tens of seconds, so a measurement in the parse only partly predicts the steps.
