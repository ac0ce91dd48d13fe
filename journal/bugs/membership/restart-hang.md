# The metrics server read a rank's request, and no job formed

## Symptom

A fault test killed all hosts of a replay and restarted them at once. Three times no job formed: every host printed
"still missing: rank R on host H" until the test ended it, while R, the first rank of H, was alive. The same warning
appeared once at a first start, without an earlier job. The test scraped `--metrics` every 20 ms.

## Cause

The membership protocol had no part in it. The agent never received the rank's `AttachRequest`.

1. `MetricsConnection` holds a reference to its `bufferevent`. Without `BEV_OPT_CLOSE_ON_FREE`, libevent's HTTP server
   closed the descriptor after the response, but the reference kept the read event registered until the next connection.
2. Closing a socket normally ends its epoll registration. It does not while a rank between `clone` and `execve` shares it.
3. The agent's main thread accepted the connection of an earlier rank, which got the same descriptor number.
4. The scraper closed its end. The stale event fired, and the metrics thread read from the rank's connection.

If it read the `AttachRequest`, the rank waited for `--recover-timeout`. If it read the `Hello`, the job failed with "the
rankscan library and the agent have different protocol versions". Any descriptor that the agent opened in that interval
was exposed in the same way. Version 9d3dbe7 has the bug; jobs without `--metrics` do not.

## Fix

`MetricsConnection` owns the descriptor. Its destructor removes the events and then closes it, and the server destroys
ended connections after each iteration of its event loop.

Two smaller changes were rejected by reading the code:

- `BEV_OPT_CLOSE_ON_FREE` alone closes the descriptor in a deferred callback. One callback accepts a whole burst of
  connections, so the limit of 32 would not bound the descriptors.
- Destroying ended connections after each iteration alone still lets an event that is already active run after the close.

## Measurements

`rankscan replay -n 8 --generate 1000 --recover-timeout 3s --metrics ...` on one host, with four clients that connect as
soon as the port is open and send their requests 0 to 6 ms later. The three versions ran together on four loaded cores
for 40 s.

| Version | Starts | A rank is missing | "different protocol versions" |
|---|---|---|---|
| 9d3dbe7 | 652 | 3 | 2 |
| Before the fix | 599 | 4 | 0 |
| After the fix | 1,662 | 0 | 0 |

`MetricsClients.TheServerDoesNotReadFromTheReusedDescriptorOfAClosedConnection` performs the four steps in order. It
failed 20 of 20 runs before the fix, and none of 20 after it.

A loop that kills and restarts three hosts in network namespaces is too insensitive to show the hang: it had none in 548
starts before the fix, and none in 845 after it. One of the 548 failed differently: the first rank of a host exited with
status 1 before it was connected. That fits a lost `Hello`, but the log lacks the rank's message, so it is not proven.

## Wrong guesses

- A host's last state is lost while the hosts retire from the earlier job. Joins repeat the whole state every 250 ms, and
  the sentence about an earlier job is appended whenever the host has a stored membership.
- The hangup pipe or `admit_process` drops the request. Neither reads from the connection.

The saved backtraces were of host 0, not of H. They gave one clue: the agent has a second thread, which runs libevent.
