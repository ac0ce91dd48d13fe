# A trade counted twice under another spelling of its identifier

**Found by** an independent model tester of the latest fixes (exponents); letter case was a known issue. The wrong books had status 0.

| Spelling | Cause | Fix |
|---|---|---|
| `1e+05`, `1.2345678E7` | An exponent needed a point and a plus sign | Either suffices. `1e05` stays text, since it may be hexadecimal |
| `1.23457e+06` for 1234568 | It was compared only under `--duplicates skip` | Recent rows with equal values are also indexed by their identifier under each rounding that the input has shown |
| `t1` for `T1` | Some systems issue both, so they were distinct | The log hashes the upper-case form, with a mask of the lower-case letters |

The wrong guess was that no reader could tell `t1` from a second trade. A system with case-sensitive identifiers has both cases in
each file, and a tool that changes the case leaves one. So two such rows are refused if one of their files has a single case.
Small files of case-sensitive identifiers can be refused too, and need `--ignore-column`.

The first version refused any two equal rows of which one identifier may be rounded. A writer that omits trailing zeros makes every tenth
identifier look rounded, so that would have refused ordinary files by default. The numbers must now agree.

The cost is in [trade-with-two-identifiers.md](trade-with-two-identifiers.md). Tests: `IdentifierTest`.
