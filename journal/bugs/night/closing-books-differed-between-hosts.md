# Hosts with equal events closed with different books

**Found by** a model reviewer, as a failure to share a closing file. The builder then found the wrong result.

**Symptom.** Conversions of two releases have one fingerprint, but state different times and hashes. With a shared `--closing` the job failed after 100 attempts, and blamed other writers.
With local files it exited with 0, and the next night refused the different opening files. Two conversions that differed only in the currency also passed: one host closed in USD and the other in EUR.

**Cause.** Each reporting rank formatted the books from its own host's input, and nothing compared them.

**Fix.** The ranks compare the hashes of the texts. If those differ, all hosts take the text with the most currencies, and then one that knows each last trade. A host that has
another currency for a book fails the job. A hash of all currencies came first, and would have refused a host that only lacks some. All such texts are true of the same events.

**Tests.** `ClosingAgreement.*`. **Cost.** One all-reduce in a job with `--nodes`.
