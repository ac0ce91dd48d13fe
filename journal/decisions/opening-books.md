# Opening books, and many books

## Where opening books go
Two nights must give the books of one long night, but the second night's file numbers its books by its own first
appearances, and may lack some of them.

| Option | For | Against |
|---|---|---|
| Opening values as synthetic events | No change to the loop | Cash has 128 bits and an event 64; indices and records shift; shards would depend on the previous night |
| Scan only traded books, and merge the rest in the launcher | Idle books cost nothing | A record's book index would no longer index `books`, and would change from night to night |
| Opening books first, and renumber events as they are read (kept) | Indices equal those of the long night; closing files are equal byte for byte | Idle books are scanned |

Renumbering is skipped when it is the identity. The opening books enter the input's fingerprint, so hosts with different
files, or a resume with another file, are refused by the existing check. Without opening books the fingerprint is
unchanged, so released runs still resume.

`--opening X --closing X` is refused, although it looks natural. After a crash nobody can tell whether X is the opening
or the closing, and a rerun would apply the night twice.

## 60,000 books on 192 ranks
The vector is 7.3 MiB on each rank, and the first step touches about 12 GB of new memory. The released version timed out
ten times at step 0 and gave up after 23 s. On the step loop the job finished by luck, after 2 to 5 timeouts, because
each attempt kept some of the previous one's pages.

Single runs on a loaded machine, with the proportional set size of all processes sampled during the run:

| Job | Slowest step | Median step | Peak memory | Vectors a rank |
|---|---|---|---|---|
| 192 ranks, 2 cores, 10 steps | 7.6 s | 2.0 s | 16,458 MiB | 11.7 |
| 192 ranks, 8 cores, 8 virtual nodes, with output | 2.6 s | 0.7 s | 19,503 MiB | 13.9 |
| 48 ranks, `--flat` | 1.0 s | 0.4 s | 5,224 MiB | 14.9 |
| 192 ranks, 1 core, 1 step | 13.2 s | | 13,178 MiB | 9.4 |

One core thus scans 106 MiB/s in the first step. The default timeout allows 32 MiB/s. It cannot depend on the cores,
because all hosts must choose the same. The refusal assumes 15 vectors a rank. With both, the job finishes without a
recovery on 32, 2 and 1 cores, in 15.5, 13.7 and 26.9 s including start-up.

The default step also grows to one event for each book and rank. At 150,000 events a step, each rank would scan 60,000
maps to apply 781 events.

The sequential replay of the same 600,000 events takes 21 ms, so this job is feasible and not sensible. The real fix is a
sparse vector, with only the books that a step touches. That needs an agreed length for each step, and is not built.
