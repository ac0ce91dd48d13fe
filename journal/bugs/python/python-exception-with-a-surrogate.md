# An exception about a file name lost its text

**Found by** an independent model tester of the client interfaces.

**Symptom.** `fold` raised an error with a file name that is not UTF-8, and the loop reported a `UnicodeEncodeError` instead.

**Cause and fix.** Python represents such bytes as surrogates, which the conversion to `std::string` refuses. They are now escaped.

**Test.** `check_exception_with_surrogate` in `rank_program.py`.
