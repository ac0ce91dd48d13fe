# A carry that was not hashed let a restarted rank mix two days on a subgroup

**Found by** independent model testers of [the exemption for unions](../loop/union-bytes-in-a-result-hash.md).

**Symptom.** Two days began alike, each on a new subgroup. A rank was killed between them and repeated day 1, and the others' day 2 succeeded with its input. The carry had a union or a pointer, or under
Clang a bit field, over 512 bytes or no `constexpr` constructor. With any carry, the same happened if the days differed only on that rank.

**Cause.** A loop with the arguments of a completed one counted as a retry unless its result differed. Bytes that a valid retry may change were not compared, so missing evidence counted as success.

**Fix.** The decision no longer starts from the type. A survivor has up to three reasons to doubt that the loop is a retry:

1. It has neither an identity nor a directory.
2. It runs outside `run_with_recovery`.
3. The program had gone on: the failure came after another `split()` of the job and before a loop on it, or an equal loop had begun in the same attempt.

With one, only the reproducible bytes of the results are compared, as before. With two, all bytes are, so a false alarm fails the loop instead of a missed difference corrupting it. With all three, the loop is
refused before its first step. The manual's pattern has at most one, and two if a program writes it with its own `recover()` and names no loop.

| Option, none of which was built | Why not |
|---|---|
| Refuse for reasons 1 and 2 | It refuses the manual's pattern in C and Python, for a single loop |
| Refuse for reason 3 | It refuses an attempt with two splits and distinct identities, and the user could not avoid that |
| Count a successful call of the job as going on | An attempt may make several calls after its loop |
| Compare the inputs of all steps | They have the carry's type, and hashing them slows every healthy loop |

**Cost.** With two reasons, a valid retry is refused if unused bytes of its carry differ. That now includes Clang, C without a value mask, and a rounding operator under `--parenthesisation layout` after a takeover.
Such carries are hashed once at the end of a subgroup's loop.

**What remains.** Suppose that two days have equal arguments and the same identity or none, that the survivors' inputs are equal on both, and that the loop has at most two of the reasons. Every process then makes the
same calls with the same data as in a valid retry, so no check can refuse only the mixed days. With one reason, that extends to days that differ only in bytes that a retry may change.
`KnownIssueSubgroupSequence` shows it.

**Tests.** `UnionInSubgroupCarry.Distinguishes*`, of which one is the Clang case without a `constexpr` constructor, and `ManualSubgroupRecovery.ARestartBetweenDaysThatDifferOnlyOnThatRankIsRefused`.
