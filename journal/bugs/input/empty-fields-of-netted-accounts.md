# Netted accounts that differed only in empty fields repeated a split

**Found by** an independent model tester of the reader's fixes. The wrong books had status 0.

With two ignored account columns, the accounts `1,` and `,1` both listed a split, and it applied twice. So did `1,` and `,`.
`read_netted_account` dropped empty fields, and a row without any account was not compared.

An empty field now keeps its index. Trailing ones are still dropped, since another file may lack those columns.

Cost: an account's event and one of the same kind without an account are refused unless their dates distinguish them.

Test: `BookEventTest.NettedAccountsMayDifferOnlyInTheirEmptyFields`.
