# A disk that failed in a stop cost the checkpoint

An independent model tester of the operator's tools shut down one local file system of three, so that the stop's checkpoint was the first
operation to notice. All hosts exited with 143, with nothing saved and no word about the disk.

There were three causes. The agents refused every recovery during a stop ([since fixed](faults-at-the-end-of-a-job.md)). The policy made no
move once a stop was requested, so the host kept its ranks. And the launcher logs no failed epoch during a stop. The policy now evicts a
failed disk in a stop too, within the time that the stop gives a recovery, and the rank prints its error itself. The other hosts then save
their state, and report the steps as "saved except for lost output", which `--resume` recomputes.

My first version printed the error only if the loop's `halt_request` was a stop. The message was still missing in most runs, because only
some ranks poll; the others learn of the halt from them. The rank now asks its agent. The tester's script looks for a file `checkpoint-*`,
and so still fails: a state with lost output is stored as `snapshot-*`. With that name allowed it passed 3 of 3 times.

Asking the agent was a race too: the ranks can learn of the halt from another host before their own agent has the stop request. The test
failed in 8 of 200 parallel runs, always for the missing message. A rank now prints every disk failure that it reports, once. Outside a
stop, the log therefore has that error from each affected rank as well as from the launcher.

Test: `LocalDisks.AHostWhoseFsyncFailsInAStopIsEvictedAndTheOthersWriteASnapshot`. The message has [since been corrected](stop-called-a-snapshot-saved.md).
