# Testing the fixes of one host's fault

| Model tester | Code | Finds | Regressions from this round's fixes |
|---|---|---|---|
| Calls, loops, data sets and clients, with a checker of its own | Before these fixes | 13 | 1 |
| Upgrades, Slurm, guards and the operator's tools | The same | 14 | 3 |
| Feeds, chains of nights and ten times the loads | The same | 15 | Not compared |
| Disk faults and repairs | After them | 8 | 3 |
| Data sets and amendments | After the fixes of the first and third | 9, of which one was known | 6 |

Nobody has tested the fixes of the last two testers' finds, nor those of a job's own files, of calls and of the Slurm recipe. The kernel had no NFS.

## The campaign
`replay_campaign.py --night` passed 499 of 500 jobs on the seeds from 710000, at commit 6192cb86. In seed 710039, a spare was paused for 5 s as the job ended, and then waited for `--recover-timeout`.
The checker allows that wait only after a late start or a partition, and was left so.

## The cost
200 million rows on 4 emulated hosts with 128 ranks, in four alternating runs on one machine of 32 cores whose host was busy. All had one digest.

| Seconds | Runs |
|---|---|
| d278481f | 25.5, 33.7, 30.5, 28.7 |
| a930193e | 37.0, 32.2, 31.4, 32.0 |

The medians differ by 8%, and the CPU times by 1%. In the two first runs, before the host became busy, the times were 25.1 and 22.7 s. [On 64 machines](relays-and-tolerances.md) the mean was 4 s higher.
So a loss of up to a tenth is neither shown nor excluded.

## Wrong guesses
- Messages in a shared file were taken to reach their readers. Six finds, one of them a regression, stayed unfixed for 50 minutes because nobody had read them. Only the rerun of every script showed that.
- Each fix of the data sets was checked with one set. The tester used 40 and 800.

## Leads that nobody has followed
- A drain about 0.5 s after a host's loss can stop a job with two copies. So did a drain of one of three hosts while another's disk blocked: the others still ran after 45 s.
- A drain can move a whole subgroup onto one machine, and its next durable set then fails the job. It also ends a subgroup's loop without a checkpoint.
- The launcher does not repeat a `rankscan-parquet` that dies in its version check, and advises installing Arrow.
- Memory seems to grow with booked reversals: 5 million took 2.3 GB on three hosts. 10,000 declared columns cost 27 times as much as 1,000.
- A reversal with a null venue missed tonight's corrected trade once. A file that was converted with `--where` is refused beside a CSV file with the same filter.
- A closing file of release 0.4.0 has no trace of a cancelled trade, so its redelivery on the next night is booked.
- On 500 hosts the termination takes about 4 s, in which host 0 sends 11,000 packets a second.
