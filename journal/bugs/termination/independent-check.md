# An independent check of the job's termination

An independent model tester tried to get status 0 from a job with incomplete output, and did not.

**Method.** Five hosts in network namespaces ran ten ranks and one to four stages. The stages alternate between one loop on all ranks and two loops on subgroups, each with local
output. The program then ends at once, or waits in collective calls, or waits without calls. Half of the jobs declare completion. Up to four faults hit consecutive hosts, which share
copy sets, around the last loop's end: a loss, reboot or replacement with an erased disk, a drain, a killed agent, or a short or permanent partition. If any host exited with 0, every record
was compared with a sequential sum, without the disks of drained and isolated hosts.

| Result of 308 jobs | Count |
|---|---|
| Status 0, and all records correct | 170 |
| Status 0 with a missing or wrong record, or a hang | 0 |
| Stopped | 13 |
| Failed, and the output was incomplete | 75 |
| Failed, although the disks together had all output | 50 |

Of those 50, 42 had a permanent partition or waited without calls, where no recovery is possible. Of the other 8, four had the last copy behind a partition at the end, two had lost
four hosts within seconds, and two lost a host between its last call and its exit. They were classified from their faults and error messages; only the last two logs were read.

The jobs had no duplicate node ranks, and the checker did not look for two sets of hosts that both continue. Only the simulator's checker does.

**Serial replacements.** A program of plain calls continues after three of five hosts were replaced while a fourth was down, provided that it calls `restore_mark`. Without that call it fails
with "mismatched positions", as intended. Only the simulator tested this, so `ClusterReplacement.AMajorityMayBeReplacedInTurnWhileAnotherHostIsDown` is new.

**Changed tests.** The two `Formation.Replaces*` tests keep their checks, and add the admission. A quarter of the fault scenarios run without a SIGTERM handler. One promise of the removed tests
has narrowed: a job no longer fails if the disk with the only copy is replaced under its running launcher after the loop. That includes every job on one machine.

**Found.** [A stop could end as a failure](stop-ended-as-a-failure.md).
