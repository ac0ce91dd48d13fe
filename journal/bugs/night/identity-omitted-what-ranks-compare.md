# A joining host passed the identity, and then failed the job or wrote another night's books

**Found by** a model tester of the operator's tools (O1, O12).

**Symptom.** A host that joined with another `--output-copies` got ranks, and failed the job on all hosts. Monday's late spare, with an empty shard directory, joined Tuesday's job, and
replaced Monday's closing file with Tuesday's books.

**Cause.** The identity lacked values that the ranks compare later. A host without shards offered an unknown fingerprint, which matched every job; if host 0 was such a host, the job's
own fingerprint was unknown, and matched every host.

**Fix.** I went through all that the loop, `open_data_set` and the export compare. The identity gained the copy count, the encoder's version, the shards' own fingerprint, and the opening books
of a binary or generated input. A host with an unknown fingerprint requires the others to have its `--closing` path, and its `--output` path if that holds a run. The job takes its identity from a host that knows the events.

Refusing only to replace an existing file was not enough: the spare would create Monday's file with Tuesday's books.

**Tests.** `RunningReplay.*`.

**Cost.** A host without the shards' commit record can no longer have a closing path of its own.
