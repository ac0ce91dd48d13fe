# A placeholder hid a multiplier or an account

An independent model tester of clients and connectors found this regression of the fixes in
[filter-omits-placeholder.md](filter-omits-placeholder.md). The wrong books had status 0.

## Symptom
The multiplier `#N/A` counted as 1. The client `Nan` and the account `NIL` were netted with another account's book.

## Cause
Every placeholder counted as an empty field, although it may be a failed lookup or a name.

## Fix
A placeholder as a multiplier is refused again, and as the account of a trade it is compared like any value. So is the
currency `#N/A` of a trade. In other events, a word counts as no account only as programs spell it (`NULL`, `NaN`, `None`).

Cost: trades of one book with the accounts `N/A` and `7` need `--ignore-column`, as released.

Test: `ColumnRoleTest.APlaceholderHidesNoMultiplierAccountOrCurrency`.
