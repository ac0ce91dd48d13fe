# Filters missed spellings and hid amendments (I4, I5, I22)

**Found by** a model tester of the connectors. A review added `GBp`.

**Symptom.** With status 0, `--where` missed `Müller` in NFD or upper case, and an account number of over 8 digits that a spreadsheet had rewritten.
`--where-not ccy=GBp` also dropped GBP. With an undeclared key, `--where account=A` dropped a correction that moved A's trade to B. The same
happened to a cancellation that stated another or no book, and to any amendment that `--where-not` omitted by an ignored column.

**Cause.** Filters compared bytes with ASCII case folding, and numbers with the fast path for 8 digits. Omitted amendments never reached the key join.

**Fix.** `compare_field` gives equal, different or similar, and a similar value is refused. It uses utf8proc's case folding, numbers as digit strings,
and the reader's own currencies and dates. An omitted amendment now reaches the join with only its key and side. With filters, each use of a key has a copy in a
scope without books, where `HiddenAmendmentCheck` refuses an omitted amendment of a trade that remains.

**Options.** Refusing every omitted correction with an undeclared key would refuse ordinary FIX files. Ignoring the side would refuse the bust of a trade
whose two sides share a key. Keeping all omitted rows until the join would be exact, but costs as much as no filter, and omitted rows may be invalid.

**Limits.** With an undeclared key, a cancellation that misstates both the book and the side looks like that of the other side.

**Cost.** With filters, the join sorts each selected row twice, and an omitted correction with an undeclared key makes the files be parsed again.
Converting 1,000,000 generated rows with `--where account=...` took 0.37 to 0.42 s of CPU time instead of 0.31 to 0.32 s, in two runs each on a loaded machine.
Without filters, `parser_benchmark` executes 0.05% more instructions than in release 0.4.0.

**Tests.** `FilterSpellingTest.*` and `FilteredAmendment.*`, each with a seeded property.
