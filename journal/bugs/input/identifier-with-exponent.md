# A repeated identifier with an exponent counted twice

An independent model tester of clients and connectors found this regression of the fixes in
[overlap-without-equal-identifiers.md](overlap-without-equal-identifiers.md). The wrong books had status 0.

## Symptom
Two rows with the `Trade ID` `1.234567e+06` were both applied, with or without `--duplicates skip`.

## Cause
Any `e+` was taken for a rounded number, and so for no identifier. Go, R and NumPy write it with all digits.

## Fix
A number that shows all its digits, and has at most 15, is that integer. Any other with `e+` may be rounded, so its
repetition is refused under both policies, and it cannot show that a row differs from one with a full identifier. Merely
undoing the rule would have let `--duplicates skip` drop distinct trades that round alike. A spreadsheet's rounded
`1.23457E+11` stays no identifier, as released.

Cost: `--duplicates skip` refuses a repeated `1.23457e+06`, which Go writes for exactly 1234570.

Tests: `RepetitionTest.AnIdentifierWithAnExponentAndAllDigitsIsThatInteger`,
`RepetitionTest.AnIdentifierThatMayBeRoundedIsNeitherSkippedNorAppliedTwice`.
