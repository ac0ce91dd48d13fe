# Finds of the campaign of whole nights

`tests/history/replay_campaign.py --night` aims faults at each stage from CSV files to the export. All three finds failed or delayed a job. None gave a wrong result.

| Symptom | Cause | Fix |
|---|---|---|
| After any recovery during the export, its marker's stage missed a file. 4 of the first 54 jobs failed so | The finished tasks outlived the attempt, but the object with their staged files did not | The tasks' summaries name the staged files |
| After two successive losses, the export waited for output that two hosts had | A file's input is partitions that one pair of hosts stores. Each restoration scatters them, so no host had them all, and the plan outlived the attempt | Each later attempt checks the plan against the commit record, and replaces it only then. One loss still keeps the finished files |
| A job whose ranks had all moved to one host failed after that host's reboot, for a file that idle hosts had | The conversion took one host with ranks for a job of one host, which has every file | The launch says whether there are other hosts |

The checker itself was wrong three times about which hosts had ranks at the end: a host that has lost its ranks prints an earlier attempt's result, a host can be erased after it has
printed its result, and the loss of a host without ranks causes no recovery. It now compares recovery counts and the result's host count.

One job stopped for good after a paused host of three had lost its vote, and the host that breaks ties was destroyed 30 ms later. That is the loss of a majority of the
voters, so the campaign now waits for all votes before its final fault, and between the faults of a night.

Four jobs from shards exceeded the campaign's 70 s while they still made progress, with 13 jobs at a low priority on eight cores that compilers also used. The limit stayed, and the campaign was repeated with 7 jobs at once.

## Results

| Input | Commit | Jobs | Failed | Wrong or missing records |
|---|---|---|---|---|
| Shards, seeds 1 to 500; 283 got their final fault | e62083db | 500 | 2 | 0 |
| Nights, seeds from 45 | e62083db | 131 | 2, the last two finds above | 0 |
| Nights, seeds from 73, with those two seeds | de9c1ba9 | 69 | 0 | 0 |

The target of 500 jobs without a failure is missed. Seeds 236 and 388 had three hosts. A partition cost host 1 its vote, and within about 0.15 s of its end, before host 1 was admitted
again, host 0 was replaced with an empty disk. Host 0 broke the tie between the two remaining voters, so the job waited and asked for `--force-new-job`, as documented.

The campaign was at fault. It promises to leave a majority, and these faults destroyed one: host 0 alone was a quorum of the two voters. Hosts 1 and 2 cannot tell an erased host 0 from a replacement
beside one that still runs behind a partition, and may have finished the job alone. No rule can make both {0} and {1, 2} quorums, because they do not intersect. Keeping the absent host's vote would choose {1, 2}, and give
up the promise that three hosts survive two successive losses. Today's rule fails only if the second loss falls in the 0.2 s before a returned host's admission, and then waits without a wrong result.

The campaign waited for all votes only between the faults of a night. It now does so before every fault that erases or rolls back a state directory, and asks every machine instead of the first, which may have been cut off.

With that change 234 jobs from shards passed, from seed 1 on, and none failed. The run was ended there for lack of time, so 500 jobs are still owed. Seeds 236 and 388 passed by themselves on a later build.
