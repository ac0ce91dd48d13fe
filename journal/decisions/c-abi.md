# Which C structures the library accepts (C9)

**Problem.** The header promises that structures only grow at their end. A model tester linked a program with the header of 0.3.0 to 0.4.0, and got `loop->struct_size is 168, expected 200`.
The library required equal sizes, and 0.4.0 had removed `in_place_check_interval` from the middle of `rankscan_step_loop`. No test compared a header with its predecessor.

**From 0.4.0 on.** All ten structures with a `struct_size` are read and written through `structures.hpp`. It accepts any size from that of 0.4.0 to the library's own, takes missing fields as zero, and writes nothing beyond the caller's size.
`c_api.released_abi` pins each release's functions, constants, field types and offsets. It refuses a field in a released structure's final padding, which old programs have not initialised. It also calls the library with each released size, followed by nonzero bytes.

**The structures of 0.3.**

| Option | Result |
|---|---|
| Accept the shorter size | `fold_sparse` would be read from the removed field |
| Convert that layout | It is a second definition of the structure, which only keeps old object files running. Their interval would be ignored |
| Restore the field | It breaks every program of 0.4.0 instead |
| Refuse, and name the step (chosen) | The upgrade notes of 0.4.0 already say to rebuild C programs, and the library's name changed, so no installed program meets this |

The message now says to recompile a program that has the header of 0.3 or earlier (`test_a_structure_of_another_size_is_refused`). The tester's script therefore still reports the refusal.
