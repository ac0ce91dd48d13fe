# CTest reads this file after it has discovered the tests.
# This test touches 8 GiB of new memory. In a virtual machine, those page faults can exceed its timeout if other tests
# compete for its cores. See journal/bugs/tests/tests-near-their-timeouts.md.
set_tests_properties(LongVectors.CountsAbove31BitsGiveExactResults PROPERTIES RUN_SERIAL TRUE)
# These keep many cores busy, and time out if they get too small a share of them.
set_tests_properties(JobSize.ManyBooksFinishWithDefaultOptions
                     LocalDisks.TheOutputOfADrainedHostIsCopiedAndItsOwnCopyStaysValid PROPERTIES PROCESSORS 8)
