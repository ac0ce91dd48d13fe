# A link that worked in one direction failed a complete job

## How it showed
An independent model tester of recorded histories dropped the datagrams from host 2 to host 0, while both still reached host 1.
Every rank exited with status 0, but the launchers waited for `--recover-timeout` and exited with 1. A recovery waited for host 2 in
the same way. Breaking both directions was harmless.

## Cause
A host sent its response to the first sender of the poll, and as a last resort to the coordinator. Here both were host 0.

## Fix
The relay records a parent that has missed a batch as silent, until it acknowledges one. A host whose parent is silent withholds the
poll, and takes the sender of the next copy as its parent. So the link counts as broken in both directions, which the flood of
the polls already handled.

| Considered, and not built | Why not |
|---|---|
| Send the last retransmission to all senders of the poll | A host that first got the poll from the affected host never sends it back. Two hosts that both miss the coordinator would pass responses to each other |
| Ignore the polls of a silent parent | After a few lost acknowledgements, a host with one neighbor would get no poll at all |
| Flood the responses | Each host would carry the responses of all hosts |

## Cost
Each ballot loses one poll for each such link. After a lost batch, a host forwards the next poll of that parent one round trip later.

## Test
`tests/simulation/membership/one_way_link_test.cpp` breaks each link in turn, with 3, 5 and 8 hosts. All six cases fail without the fix.
