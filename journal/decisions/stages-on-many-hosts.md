# Stages on 500 and 1,000 hosts

## The question for the cluster
Emulated hosts share their cores, have no tunnel, and reach a new peer at once. Is the night faster on 500 machines of
one core than on 64 of two, without a recovery? What do the first packets to 499 peers cost in the pack? Does a job of
1,000 hosts, two on each machine, finish, also with ten lost hosts and a partition? A thousand launchers do not fit the
memory of the one machine that the other work shares.
