# Release 0.3 misread a run that a later release had continued

A model tester let 0.3 start a run and 0.4 resume it, and then rolled back (O11). `records` of 0.3 printed garbage with status 0, because the
manifest still had version 3, and the added blocks hold encoded records.

A job now replaces such a manifest, atomically and before any rank writes, by one of version 4 with the same fields. 0.3 refuses that. A
read-only directory stays as it is, since it can gain no block. A new version of the blocks was the alternative. It would have kept the manifest
unchanged, but 0.3 takes an unknown block for corruption, and would recompute into the directory instead of refusing it.

The tests of stored formats required every old file to stay unchanged. For the manifest they now require equal fields and the new version.
A directory that 0.4.0 has already continued gets the new version at its next resume.
