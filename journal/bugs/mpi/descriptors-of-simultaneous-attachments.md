# Hundreds of first nonblocking calls exceeded `ulimit -n`

**Found by** a model tester of the MPI library, under the usual soft limit of 1,024.

**Cause.** Each first call creates an attachment at once, and each kept the descriptor of its shared memory, besides its socket. They cannot wait for one another, because
ranks may start the calls in different orders.

**Fix.** A rank closes that descriptor once it has mapped the memory. The MPI library also raises the soft limit to four descriptors for each attachment, up to the hard limit.

**What remains.** A hard limit of 1,024 still bounds the attachments on several hosts, and 1,000 of them are [still slow](independent-check.md#still-slow).

**Test.** `mpi.openmpi.communicators_beyond_the_descriptor_limit` starts calls on 150 communicators under a soft limit of 64.
