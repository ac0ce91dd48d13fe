# Wrong books from amendments and values of real feeds

| Symptom | Cause | Fix |
|---|---|---|
| With `--where account=X`, a trade stayed in X after a correction had moved it to another account | A filter on a book was assumed to omit a trade together with its amendments | Such a correction reaches the join as a cancellation that applies only if its trade is in the input. Refusing it would have made the filter useless for any feed with corrections |
| A correction with a null fee removed its trade's fee | Null meant 0, but feeds also mean "unchanged" | Refused if the trade has a fee |
| Commissions of Interactive Brokers, which are negative, became rebates when declared as `"fee"` | The default sign was `cost` | A negative fee needs a declared `sign`, as an amount does |
| The Treasury futures price `110'165` was read as 110,165 (also by release 0.3) | The apostrophe groups digits in Switzerland | A price of that shape with fewer than 32 32nds needs `--decimal-separator` |

Coinbase's fees have up to 16 decimals, and a declared fee only 8. Such a file is refused with a clear message. Its fee can
be declared as a `charge`, which is checked but not booked.
