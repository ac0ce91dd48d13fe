# A second job after lost or restored state is a limit

Two known bugs (J6, J28) let a second copy of a job start beside one that runs behind a partition. I looked for a fix again, starting from
[the earlier arguments](../bugs/membership/duplicate-node-ranks.md). In each case two executions give the deciding hosts the same disks and
messages, and require opposite decisions.

| What the hosts see | In one execution they must start | In the other they must not |
|---|---|---|
| Empty state directories, and no other host | The first start | A majority has lost its state, and the job runs on spares |
| A stored membership, and no newer one | A power failure of the cluster | Their disks were rolled back |
| On sshfs, a state file with its recorded modification time | A reboot | `cp -a` has restored the directory. SFTP has no other attribute |

So a rule can only choose which promise fails.

| Rule | Why not |
|---|---|
| Require `--force-new-job` for every first start | Recipes and operators would always pass it, which also waives the checks that work |
| Never trust a state file on sshfs | That was the behaviour of release 0.3: every reboot of a majority failed the job, to guard against a restore during a partition |
| Keep a second record on another local disk | A requeued job has other machines, and a rollback of a virtual machine takes both |
| Stop a job that lacks a majority of the node ranks | `run --start-timeout` does that. As a default it ends jobs that spares could finish |

Two copies never exchange a message, so each one's results are exact. The replay's copies write the same bytes. Telling the executions apart
needs a record outside the hosts, such as a lease from a scheduler, which would be a feature. The manual states the limit.
