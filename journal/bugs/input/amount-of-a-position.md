# The amount of an event without a quantity was not compared

**Found by** an independent model tester of trade input, and then a known issue. The wrong books had status 0.

A dividend of 4.8 cents on 500 units paid 2,400, although its row stated 24. Likewise a dividend that was paid after the sale of its units
paid 0. The reader does not know the position.

## Fix
An earlier entry concluded that nothing could be confirmed after the first night. That holds for `convert`, but `replay` has the opening books.
It now collects these amounts while it converts, and compares them in one further pass over the events, if there are any. Tracking positions
while parsing was considered, but cancellations and `--row-order reverse` settle them only later.

Cost: 40 bytes of memory for each such row, and that pass, which was not timed. A statement that begins with open positions is refused
without `--opening` if it has such a row; its cash was wrong before.

## Converted files
`convert` accepts the row. The same bytes are right for an opening position of 5, and it has no opening books. Assuming a position of 0 would
refuse most nights after the first. Refusing only a factor of 100 would still refuse a book that covers 10,000 of 10,100 short units.
A [later fix](converted-files-lost-their-checks.md) stores the amounts for the replay, and removes the further pass.

Tests: `OpeningAgreementTest`.
