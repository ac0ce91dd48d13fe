# The unused bytes of a union refuse a resume (a limit)

**Found by** an independent model tester of the client interfaces.

**Symptom.** An element had an empty `std::optional`. A resume with the same input was refused for its initial carry's checksum. Without a directory, a rank that was killed in `on_finish` failed the job.

**Cause.** Both checks hash the element's bytes without padding. Which bytes of a union are in use is known only to the program.

**Not fixed,** and no fix was built. Omitting the checks for such types would let a resume with other opening balances succeed with a wrong result. A fix needs a hash function from the program, which is a new interface.

**Why the library cannot find those bytes.** Take `struct { bool flag; union { double price; char none; }; }`, and two values with `flag` false and different prices. They are equal in a program for which `flag` means
"has a price", and different opening balances in one for which it means "is short". Type and bytes are the same in both, so any hash either refuses the first resume or accepts the second.

| Option, none of them built | Why not |
|---|---|
| Hash the identity combined with the carry | An operator may copy the unused bytes, as that of the test does |
| Compare with the element's `operator==` | Elements need none, and a manifest has only the checksum |
| Clear an empty `std::optional` | C++20 cannot find one among a struct's members. For an element that is itself one, the stored checksum of a run would change |

**Test.** `UnionElement.AResumeComparesAllBytesOfAUnionInTheInitialCarry` checks the limit, which the reference of the output directory states.
