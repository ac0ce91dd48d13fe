# Two programs of one script combined their inputs

## How it showed
An independent model tester of the clients ran `rankscan run --max-restarts 1 -- sh -c 'first && second'`, and killed a rank in
`second`. The restarted rank ran `first`, and its `connect()` paired with `recover()` in `second`. All ranks got success and a total of
2,001 instead of 3,000. `first; second`, killed in `first`, did the same without a restart.

## Cause and fix
A request to attach said nothing about the program that made it. The agent now notes two things for each connection: how many
other processes have connected since that rank was started, and a hash of the process's command line. Offers carry both, and if
the ranks differ in both, the job fails before the epoch forms.

| Compared | Verdict |
|---|---|
| The count of `close()` calls | Misses the second form, in which nobody has closed anything |
| The count of processes alone | Fails `until program; do :; done`, and a script that skips finished programs after a restart |
| The command line alone | Fails ranks with their own arguments, and scripts that add one after a restart |
| Both | Kept |

That version failed healthy jobs, as an independent model tester of storage found in random kills. A rank that was killed just after `connect()` had its
request read after its exit, and counted as the first program of its successor. A process that has exited no longer counts;
`AProcessThatDiesBeforeTheAgentReadsItsRequestIsNoProgram` fails without that.

## What remains
Two runs of one command line in a script, or two `connect()` calls of one process, look like a retry, which is valid. Only the
program can tell them apart, as with any two calls after a restart. A job whose ranks have their own arguments now fails if its
script also retries or skips a program.

## Test
`tests/process/launcher/program_sequence_test.cpp`. Its four cases of mixed programs fail without the fix; the four valid ones
pass either way. An offer grows by 17 bytes.
