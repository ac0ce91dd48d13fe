# Other columns contradicted a split or a dividend

**Found by** an independent model tester of the operator's tools. The wrong books had status 0.

A split of 10 with the type `Reverse split` multiplied the position. A split of 30 units beside a `split ratio` of 4 multiplied it by 30.
A `Stock dividend` paid cash. A type passed if all such events of its book had it, which always holds for a book's only split.

`RowSelector::check_corporate_action` now compares stated ratios, and refuses those words, and a tax that the book would receive.
Refusing "stock dividend" anywhere was considered, but `Acme common stock dividend` is an ordinary description.

Cost: a file that lists a reinvested dividend as a payment and a purchase, both with that type, needs `--ignore-column`. Tests: `BookEventTest`.
