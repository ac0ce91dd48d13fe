# A type without a `constexpr` constructor lost the comparison of a subgroup's results

**Found by** an independent model tester of [the exemption for unions](../loop/union-bytes-in-a-result-hash.md).

**Symptom.** The element was `struct Money { Money(long = 0); long cents; }`. After one kill between two days, day 2 returned 500 instead of 600. Before the exemption, the job was refused.

**Cause.** Every type whose `std::bit_cast` is no constant expression counted as one with a union. That includes each type that is not literal. We knew this, and wrongly took it for a small cost.

**Fix.** The exemption requires a literal type without unique object representations. The second condition alone would miss a `Money` with a `double`.

**Cost.** A valid retry can be refused again, even with an identity, if the carry has a union and no `constexpr` constructor.

Two days of a literal type with a union or a pointer could still be mixed, until [a later fix](../positions/unhashed-carry-mixed-two-days.md).

**Tests.** `UnionInSubgroupCarry.IsNotAssumedForATypeWithoutAConstexprConstructor` and the assertions in `padding_test.cpp`. `KnownIssueUnionInSubgroupCarry.*` shows the cost.
