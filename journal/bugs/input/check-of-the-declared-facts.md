# A check of the six fixes for undeclared facts

A model that had not written [those fixes](undeclared-facts.md) ran 71 small inputs through `replay`: filters, spellings of
keys, keys that restart, report timestamps, owners and second deliveries. The filters and the timestamps held. These gave
wrong books with status 0:

| Input | Fix |
|---|---|
| The key 1000 as `1000,0` or `1.000,00` in a second file | One or two zeros after a comma are decimals, and are removed |
| A split for each of two venues, or for each of two funds that `--where` selects | Any column outside the book's name may name an owner, and not only an ignored one |
| Keys restart daily, two files have only times of day, and two trades share both | Two sides of one trade in different files need dates |
| A second delivery adds milliseconds to a book's only time, or writes local times in UTC | A night's first time must be later by the coarser precision, and by 14 hours if only one time has a zone |

The key `1e3` still differs from `1000`. It is also a hexadecimal key, and common writers use `1e+03` or `1.0E3`, which are
recognised.
