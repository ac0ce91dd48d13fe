# `--side-value` was ignored for a converted file

**Found by** a review of the reader's options. The option can override a known side, but had no effect on a converted file, so the books differed from those requested.

It is now refused if that file is the only input. Beside other files it is accepted, since they may need it.

Test: `RowTableTest.SideValuesCannotApplyToASoleConvertedFile`.
