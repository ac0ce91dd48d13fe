# Days with 17-digit times were refused as overlapping

**Found by** an independent model tester of the reader's fixes. Two converted days that both had the identifier 1, at 20310314100000123 and 20310315100000123, were refused.
Such a time is a plain number, so the rows seemed to have no date.

The comparison of identified rows now takes the day from the first eight digits. Parsing them as calendar times was considered, but files that earlier versions converted
have them as numbers, and could not be ordered against new ones. Two such CSV files are still refused, as they are with 14 digits.

Test: `SharedTradeTest.ATimeOfSeventeenDigitsHasADay`.
