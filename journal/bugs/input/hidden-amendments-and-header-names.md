# Hidden amendments counted as rows, and headers were misread

**Found by** a model tester, in the unreleased fixes of filters and of zones and currencies in column names.

| Symptom | Cause | Fix |
|---|---|---|
| With a filter, two unrelated files "overlapped", and a night had "trades without a date" | An omitted amendment is a blank row for the key join, and all other checks saw it too | Block summaries, file boundaries and final rows skip it |
| An omitted correction was dropped beside any kept one, with status 0 | Corrections were counted, and not compared | It must have the values of a kept one, and must not undo a later one |
| `--where symbol=A` refused keys that count for each symbol | The check ignored the book of an undeclared key | The check is by book and side. An amendment in another book needs an omitted trade there, which the second parse finds |
| `--where account=007A` missed `7A`, which the books refuse as ambiguous | Filters had rules of their own | Both use `fold_spelling` |
| `Date (DD-MON-YYYY)` had a zone | Only seven letters counted as a format | Repeated letters, `MON` and `MI` count too |
| `Time (UTC 8)` was UTC, and `Time (CST)` was always UTC-6 | One separator was skipped; a name was read like a value | The first is refused. A standard time in a name has no offset |
| A reversal with `original (Manila)` crossed a split | An unknown zone of that column was replaced by the row's | It stays a zone without an offset |
| `Price (ZAC)`, `priceGBX` and `Price (pence)` were netted with whole units | Too few codes and separators | More of both, and the names of minor units |
| `--symbol-case upper` merged `Kır` and `Kir` | Both letters have the upper case `I` | The dotless i stays, and names that differ only in that dot are refused |

No list of words is complete, so a schema can now declare a column's `zone` or `currency`, or `"none"`. These declarations are outside
`Schema::get_fields`, because stored runs have the hash of its bytes.

**Options.** Accepting every omitted amendment of another book needs no second parse, but misses a correction that moves a kept trade.
Taking every unknown word of a name for a zone would refuse `Time Executed` beside `Time`, so an unlisted city outside brackets still needs `zone`.

**Cost.** A filtered feed whose undeclared keys recur in an omitted, amended book is parsed twice. `Time (CET)` beside times with an offset needs `zone`.

**Tests.** `FilteredAmendment.*`, of which `AFilteredFeedHasTheEventsOfItsSelectedRows` is a seeded property, `NamedZoneTest.*`, `FilterSpellingTest.*`,
`ColumnTest.ADeclaredCurrencyReplacesThatOfTheName` and `SymbolCase.UpperRefusesNamesThatDifferInTheDotOfAnI`.
