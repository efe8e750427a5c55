# Bug 1366: a batch waited one timeout for each 1,024 entries

**Found by** an independent model.

**How it showed.** With all metadata servers paused, `BatchReadBlobs` and `BatchUpdateBlobs` of 4,000 blobs answered after 48 s.

**Cause.** The failure that stops further entries belonged to one chunk of a call.

**Fix.** The request passes it on to its next chunk of the same kind. One failure for all kinds was rejected: a chunk whose lookups have partly failed still reads the blobs that it has found. A lost blob stops no other entry.

**Cost.** While one owner is unavailable, the later chunks of a batch get `UNAVAILABLE` for the other owners' blobs too.

**Tests.** `TestBatchEndsAtItsFirstTimeout`.
