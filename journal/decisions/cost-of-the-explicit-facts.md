# What positions, verification, schemas and the new formats cost together

Three alternating runs of whole commands on an otherwise idle virtual machine with 32 vCPUs, without a warm-up: release 0.3.0 (`9d3dbe7`) against `54392fb`. Digests and the
fingerprint were equal in all runs. No speed work had been done; the entry of each redesign has its cost by itself, on a loaded machine.

| Case | Seconds before | Seconds after | CPU seconds before | CPU seconds after |
|---|---|---|---|---|
| The night, generated, 4,096 ranks on 64 virtual nodes | 7.50, 7.30, 7.42 | 7.23, 7.13, 7.31 | 230, 225, 228 | 223, 218, 225 |
| Lockstep, 512 ranks, 1,000 steps | 0.68, 0.67, 0.66 | 0.82, 0.63, 0.71 | 19.6, 19.5, 19.0 | 23.7, 19.3, 21.3 |
| 150 million trades with output: 9,315 MiB before, 2,099 after | 11.95, 8.67, 8.95 | 2.42, 2.77, 2.59 | 50.6, 28.5, 28.4 | 28.4, 27.7, 29.2 |
| `convert` of 5 million rows, 8 cores | 4.98, 4.68, 4.68 | 0.70, 0.67, 0.70 | 12.5, 11.9, 11.8 | 3.66, 3.54, 3.74 |

- The output gained only through its size. Encoding added as much user time as the kernel saved. One machine stores one copy, so the second copy's cost is not in this table, and no cluster has been timed.
- The lockstep runs overlap, and the worst is 21% slower. A longer run must show whether the position in each signature or the hash of each batch costs anything there.
- A row costs 710 to 750 ns against a budget of 300. [declared-schema.md](declared-schema.md) has the profile and the next step. Compressed files are still decompressed under one lock.
