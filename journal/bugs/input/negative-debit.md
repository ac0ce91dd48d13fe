# A reversal with a negative debit was a second purchase

**Found by** an independent model tester of the latest fixes. The wrong books had status 0.

Every debit counted as negative, whatever its own sign, and a row with its amount in both `Debit` and `Credit` was not compared at all.

Each column now also has one written sign for each kind of payment. Negating the debit was considered, but some files write all debits with
a minus sign. No valid file that we know of is refused.

Test: `AmountSignTest.AllDebitsHaveOneWrittenSign`.
