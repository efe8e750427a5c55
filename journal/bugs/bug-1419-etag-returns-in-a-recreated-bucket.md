# Bug 1419: a replace repeats a recent ETag after its bucket was created again (open)

**Found by** an independent model, on real processes.

**How it shows.** A client creates a key with A. The key and the bucket are deleted, the bucket is created again, and the key is created with B and replaced by A.
That replace gets the first ETag, so a stale `If-Match` from the earlier bucket succeeds. The bytes are identical. If only the key is deleted, the ETag is opaque (R28).

**Cause.** Displaced ETags are stored by the bucket's ID, and a bucket with predecessors starts with `CompleteETagHistory`.

**Not tried.** Starting `ETagHistoryStart` at the creation would make every replace opaque for two hours, which stops pipelining in that bucket. The predecessors' history is in other shards, so reading it adds calls to each replace.

**Test.** `TestReplaceRepeatsNoRecentETagOfADeletedBucket` is expected to fail.
