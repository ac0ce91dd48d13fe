# Gaps in the comparison of path arguments

**Found by** an independent model tester of the change in `job-identity.md`.

## A host with further paths joined the job
A replacement with `data/monday data/tuesday` joined a job with `data/monday`. All ranks printed 1,003 instead of 3, and exited with 0.
Paths were removed from the compared argument list without a placeholder, and only the job's own paths were compared. The positions of the
paths are now a parameter of the identity. **Cost:** hosts whose globs expand to different numbers of local files need `--job-name`.
**Test:** `CommandIdentity.HasTheNumberAndThePositionsOfThePaths`.

## A host with another path failed a job that was starting
Node 0 can refuse a path only once a majority shares another one. Until then it merged the failure, the settings and the node rank of a left-over
host, and a termination is never undone. Now a host that lacks a path of node 0 has no such effect while the node ranks that have
that path, or have not arrived, are still a majority. My first version only left it out of the summary. With a larger `-n`, its ranks
then completed the rank count, and building the membership failed; so it does not complete the rendezvous either.

**Cost:** in a job with local paths, an early failure or a duplicate node rank is reported only after about half of the hosts have arrived, or all of three.
**Test:** `CommandIdentity.AHostWithAnotherPathDoesNotFailAJobThatIsStarting`.

## A job that started by vote had no paths in its identity
An independent model tester of the operator's tools started two of four node ranks with `--start-timeout` and `data/monday`. A host with `data/tuesday` was then
admitted, calls returned 2,002 instead of 4, and all hosts exited with 0. A path needed more than half of `--nodes`, but a start needs only half with node 0.
Once the hosts have voted to start, a path now needs more than half of those that have arrived.

**Cost:** if most of those hosts happen to share a local path, the others are refused until all have a `--job-name`.
**Test:** `JobIdentity.APathOfAllHostsThatStartByVoteBelongsToTheJob`.
