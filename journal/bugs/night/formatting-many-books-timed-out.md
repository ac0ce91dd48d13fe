# Formatting the result of many books exceeded the timeout

**Found by** the CI, on a slow machine.

**Symptom.** Under ASan, `JobSize.ManyBooksFinishWithDefaultOptions` failed in 4 of 4 runs with "10 consecutive attempts timed out at step 1". It had [failed once before](../tests/tests-near-their-timeouts.md), which was put down to competing tests.

**Cause.** The reporting rank formatted the JSON of 60,000 books between two calls, while the others waited in the second.

**Fix.** That work runs on a thread, like the other final tasks, while the ranks poll. **Cost.** A few more all-reduces at the end; not timed.

**Test.** That one, in the ASan build. No independent tester has tried this fix.
