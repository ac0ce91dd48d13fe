# `rankscan stop` ended at a first address that was in no job

**Found by** a model developer, from a lead of an independent model tester of the view change.

**Symptom.** With `--rendezvous A,B`, where A was a launcher that had not joined the job and B ran it, the command stopped A and exited
with 0. The job continued.

**Cause.** The answer "no job" ended the command unless another agent had answered before, and B is asked only 0.3 s after A.

**Fix.** That answer ends the command only after every address has had 0.3 s to answer, and if all that answered are in no job.

**Cost.** Before a job has started, the command takes 0.3 s for each of several addresses.

**Test.** `ClusterStop.TheCommandStopsTheJobAlthoughItsFirstAddressIsInNoJob`.
