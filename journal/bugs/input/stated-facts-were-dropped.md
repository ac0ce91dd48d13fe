# Facts that a file states were dropped (I2, I7, I8, I13, I16, I24, I25, J29)

**Found by** model testers of the connectors and the clients, and by a review of the journal. All but I16 exited with 0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `Time (CET)` had no zone, and `UTC+8 Time` was UTC | Only a name that began or ended with `UTC` counted | `find_named_zone` finds offsets, abbreviations, areas and cities. Any other word in brackets is a zone of unknown offset | `NamedZoneTest.*` |
| Parquet's UTC `TIME` was local | The helper wrote no `Z` | It does. Some writers set the flag always, so it is refused beside another zone | `test_a_time_of_day_is_in_utc_if_its_type_says_so` |
| A duration was a spreadsheet's day | Only the Arrow schema has that type | The helper reads it, and its unit is the column's format | `test_a_duration_counts_from_midnight` |
| Local midnights after the first rows were a day early | Only samples were checked | The time parser checks each | `test_a_date_whose_zone_is_lost_is_refused` |
| A trade of 1969 lost its date | Any day up to 1970-01-01 was a placeholder | Five known days are | `StatedTimeTest.OnlyAPlaceholderDateIsDropped` |
| `27-Mar-10` ignored `year-first` | A month name fixed the order | The order applies | `StatedTimeTest.TheDateOrderAppliesToAMonthName` |
| `2031031011565016` was a Unix time | That reading came first | Refused, unless a sampled row has only one reading | `StatedTimeTest.DigitsWithTwoReadingsNeedAFormat` |
| `USd` was netted with `USD` | Only `GBp` kept its case | Any code with one final lower-case letter does | `MinorCurrencyUnit.*` |
| A typed 2.5 decided that the text `1,234` is 1234 | The helper's point counted as evidence | Typed columns have their own syntax | `test_a_typed_number_says_nothing_about_the_separator_of_a_text` |
| An amount of 3 × 0.1 was refused | It was parsed as exactly as a price | Amounts and charges drop digits after the 16th decimal | `AmountTest.AProductOfDoubles*` |
| An absent optional multiplier was 1 | Only a null field took the `default` | The column is null in all rows | `ColumnTest.AnAbsentOptionalMultiplierHasItsDefault` |
| `account=B/` was ignored beside a column with A | Nothing compared them | Each row is compared, before filters | `FileListTest.APathSegmentAgreesWithItsFilesColumn` |
| `Price (GBp)` was netted with GBP, and `Price (%)` was a price | Names lost their units | A named currency is a constant column. A name with `%` must be declared | `ColumnTest.TheUnitInAPricesNameIsUsedOrRefused` |
| A zone in the date field was dropped, and `West Asia Standard Time` was WEST | Only the date's day was used; a first word was an abbreviation | The zone applies; such a name has no known offset | `StatedTimeTest.AZoneInTheDateOrInSeveralWordsIsNotMisread` |
| The export left a formula after a line break | Only `;` began a cell | Line breaks do too | `CsvTextTest.*` |

**Rejected.** Refusing each row whose digits have two readings would refuse real Unix timestamps at random from 2033 to 2036. Taking every unknown word of
a name as a zone would make `Fill time` and `Deal time` incomparable, so outside brackets only listed names count.

**Limits.** A real time on 1970-01-01 is still a time of day, because databases write those so. `--symbol-case upper` changes only ASCII letters, because stored runs and converted files
have those names; `Müller` beside `MÜLLER` is refused. Two ways to merge them were considered later, and both are worse than the refusal. Upper-casing all letters renames stored books, and the hash of a book's last event
includes its name, so the first night after the upgrade could repeat the previous one. Keeping the first spelling makes the name depend on the night's first row, so a chain would be refused or differ from one replay.

Converting the letters of all scripts was tried and undone: a model tester could then neither resume a run of release 0.4.0 with the account `MüLLER` nor replay its converted file,
and a run's identity has those names. The refusal has the test `KnownIssueSymbolCase.UpperMergesNamesOfAnyScript`.
