# A valid retry of a subgroup's loop was refused if its carry had an empty optional

**Found by** an independent model tester of [the comparison of results](../positions/subgroup-loops-of-two-days.md).

**Symptom.** After one kill, the manual's pattern for subgroups failed with "the result differs from that of their first loop".

**Cause.** The hash of the carry omits padding, but covers the unused bytes of a union, which hold stack garbage.

**Fix.** A type may contain a union if a cast to it is no constant expression. The hash omits such a carry if the loop has an identity. Without one, such results are not compared inside `run_with_recovery`, whose
attempts are known to be retries. Omitting every carry of a loop with an identity, or every carry with a union, would accept more mixed days again.

**Cost.** If two days of such a type begin alike and share one identity, only their digests tell them apart. Without identities, nothing does inside `run_with_recovery`.

**Open.** A program that calls `recover()` itself and has no identity can still be refused. Only the bytes can tell its retry from a second day, and the message asks for an identity.

[A later fix](../positions/unhashed-carry-mixed-two-days.md) removed most of that cost, and the same gap for more types under Clang.

**Tests.** `UnionInSubgroupCarry.*` and `KnownIssueUnionInSubgroupCarry.*`.
