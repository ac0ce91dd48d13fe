# Ranks that are not in blocks

## Problem
Each run of consecutive ranks was an endpoint with its own messages. Round-robin placement of 3,000 ranks on 64 hosts had
3,000 endpoints, and cost 3 to 4 times the step. A takeover of 8 of 64 hosts leaves 88 endpoints on 56 hosts.

## Options
1. Endpoints and lanes of non-consecutive ranks. It changes the shared memory, the engine and the membership. Not built.
2. Relay through loopback sockets. It needs no new instruction, but adds two rounds and two datagrams a rank. Not built.
3. **A gateway reads its host's other endpoints in shared memory.** Their network lanes get further lane indices, so the
   executor is unchanged. The butterfly and the trees fold sets of runs instead of one range.

## Measurements
64 machines, deferred exclusive scans with total, mean ms of three turns. Each placement was one launch, directly after
that of its first row; the two plans of a placement took turns within it.

| Placement | 1 KiB | 8 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|
| 4,096 ranks in blocks | 12.1 | 13.2 | 21.2 | 35.0 |
| 8 hosts lost, with gateways | 11.1 | 15.8 | 31.0 | 53, 47, 140 |
| 8 hosts lost, without | 12.2 | | | 38, 72, 60 |
| 3,000 ranks in blocks | 9.9 | 10.1 | | |
| Round-robin, with gateways | 18.2 | 29.3 | | |
| Round-robin, without | 29.2 | 57.5 | | |

After the takeover, at 256 KiB, a forced sliced tree with an exchange at the top took 41, 43 and 41 ms, although its busiest
host sends 8.9 vectors against the default's 5.8. The model charges the busiest host, and this network may follow the
mean. Twelve calls were too few to change the model for.

## What limits it
Ranks that are not adjacent cannot be combined. Under round-robin, each of a host's 47 inputs must leave it and each prefix
must return, which is about 110 vectors a host. At 8 KiB these take 17 ms at 54 MB/s, which is nearly the whole difference.

The same holds after a takeover. In the measured layout the four chunks of a lost host went to distant survivors, so they
merged only at the top level. Chunks on adjacent survivors merge at the lowest level.
