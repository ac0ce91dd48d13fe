# A host without ranks failed or hung the job

A model tester attacked [the notices](../../decisions/notices-to-idle-hosts.md) and [a host's capacity](capacity-of-a-host.md) before their release, and found the first
four. Reading the same code showed the last two. The invariant: a host without ranks fails the job only by proving that its input differs, and delays it only for a bounded time.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The failed disk of a spare or an evicted host failed the night on all hosts | Its agent read the list of trade files from `TMPDIR` for each notice, and any exception was an objection | The agent has the list in memory. The handler returns its objection, and an exception gives a warning | `IdleHost.ItComparesItsCopyAfter*`, `IdleHost.AnErrorOfItsAgent*` |
| A spare behind a link of 10 Mbit/s with a queue of 15 KB hung the night | The queue dropped the end of every chunk of 32 KiB, while the replies to the short retries proved that the host was alive | Chunks shrink down to 512 bytes, and the retransmissions that progress does not make up for are bounded | `IdleHostNotice.ArrivesOverALink*`, `IdleHostNotice.AHostThatAnswersWith*` |
| A spare that read at 600 KB/s delayed a night of 3 s by 75 s, without a message | Only a read without progress had a timeout | The informing agents name the host after 5 s, and stop waiting after `--recover-timeout` | `IdleHost.TheJobWaitsForItOnly*` |
| A spare or a joining host under `ulimit -v 4000000` got ranks, and failed the job | The capacity was at least one host's share, and 0 meant no limit | The capacity can be 0, and such a host is no usable spare. It warns at its start | `HostCapacity.ASpareThatCannotMap*`, `RankCapacity.*` |
| A spare that restarts faster than it hashes revokes the verdict for ever | Each new agent was awaited | After three agents on one machine have ended without a verdict, the next is not awaited | `IdleHostNotice.AHostInACrashLoop*` |
| A blocked read of one copy hid the difference in another | The timeout discarded the other readers' results | The timeout reports a known difference | `IdleHost.ItsBlockedCopy*` |

## Wrong guess
The first fix halved the chunk at each retry. Under a random loss of 60% the job then gave up on a spare that used to get its books in 9 s: the socket
adds up the fragments of equal messages, which retries of another length defeat. So a length now has 16 attempts (`IdleHostNotice.AChunkKeeps*`), and a short queue costs about 6 s once.

## Cost
- A spare whose link delivers nothing but short messages delays the job once by about 25 s. It is then treated like a silent one.
- The needs of a rank are estimates with a margin. A spare within that margin gets fewer ranks than it could run, and its warning names the amount.
- A spare that needs longer than `--recover-timeout` after the last step goes uncompared, with a warning. No event comes from its copy.
- During that wait, `rankscan status` shows the waiting ranks as late, and does not name the spare.
