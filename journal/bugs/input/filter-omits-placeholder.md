# A filter omitted events with a placeholder

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
`--where Status=Filled` dropped a split with the status `N/A`, and `--where Currency=USD` a cancellation with the currency
`NULL`.

## Cause
Only an empty field or a dash counted as an absent value.

## Fix
`is_null_value` is the one test for an absent value, except in a symbol, since `NA` is a ticker. A filter on a status may
omit a split or dividend only if that status means pending, expired or cancelled. A placeholder is no second currency or
account of a book, because the advice to keep the row would otherwise have led to another refusal, or to a book named `N/A`.
That [went too far for trades](placeholder-in-a-trade.md).

Tests: `ColumnRoleTest.AFilterDoesNotOmitAnEventForAPlaceholder`.
