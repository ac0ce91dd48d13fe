# A reader could take an outdated size for a part file's end

**Found by** a model reviewer, from nfs(5) (A3). Only `open` asks the server regardless of cached attributes. With a short size injected
into `stat`, the export called intact output truncated. No NFS mount was available, so that side is only read.

**Fix.** `PartReader` opens the file before it takes the size. That costs one more `open` for a reader that keeps no descriptor, or reads nothing.

**Test.** `ChangedAttributes.AReaderTakesTheSizeOfAPartFileAfterOpeningIt` lets the file grow while its `open` is blocked.
