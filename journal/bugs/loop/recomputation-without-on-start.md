# The recomputation of lost output did not call on_start

A model tester wrote a loop whose `apply` keeps a cursor, which `on_start` positions (L12). After a part file was deleted, the resume stored 100
wrong records of 200 with status 0. The digest and the carry came from the checkpoint, so nothing showed it.

Three paths restore an earlier state, and one lacked the callback. All three now call it. The replay uses `on_start` to begin an attempt's
statistics, so it ignores a second call in one epoch. Test: `Recomputation.OnStartPrecedesTheRepeatedSteps`.
