# A small amount counted as a charge under any name

An independent model tester of clients and connectors found this. The wrong books had status 0.

## Symptom
A dividend of 137 units with its total 32.88 as the price paid 4,504.56 beside `Net amount` 32.88. A bond in percent, a
dividend in cents and a price of 0 passed in the same way.

## Cause
The exemption for a column such as `Cost` applied to every column of amounts, and a price of 0 skipped the check.

## Fix
The exemption no longer applies to a name that means the whole trade, unless the file names another currency. At price or
quantity 0 such an amount must be 0 or the row's fees. Removing the exemption altogether would refuse `Cost` 4.95.

Cost: units that are received at price 0 with their market value as the amount are refused. One existing test had the
amount 1 for a sale of 175.28; it is now 175.

Tests: `AmountSizeTest`.
