# Bug 1419: a replace repeated a recent ETag after its bucket was created again

**Found by** an independent model, on real processes.

**How it showed.** A client creates a key with A. The key and the bucket are deleted, the bucket is created again, and the key is created with B and replaced by A.
That replace got the first ETag, so a stale `If-Match` from the earlier bucket succeeded. If only the key was deleted, the ETag was opaque (R28).

**Cause.** Displaced ETags are stored by the bucket's ID, and so in other shards for each predecessor. Only the current bucket's were searched.

**Fix.** A gateway already asks each predecessor for the outcome of a write with a request ID (R15). From cluster version 13, that query also names a put's ETag and digest, and the put carries the result to its owner.
A deleted bucket accepts no decision, so the result stays true. The owner computes the ETag of a patch or a completion, so it makes those opaque if they are replaces and the bucket has predecessors.

Making every replace opaque for two hours lost, since it stops pipelining in that bucket. An owner that asks the other owners itself would be exact for patches too, but would hold the key's queue across calls.

**Cost,** for two hours after a bucket's name was deleted, or was written to while absent. A put without a request ID makes the queries of [one with an ID](bug-115-many-predecessors.md), which is one more round trip.
Patches and completions with `If-Match` get opaque ETags. Other buckets pay nothing.

**Limit.** A completion without `If-Match` is not searched, so parts that were crafted to share their MD5s can repeat a predecessor's ETag ([bug 1752](bug-1752-completion-repeats-an-etag-of-a-deleted-bucket.md)). An opaque ETag for all of them would fail the clients that verify S3's formula.

**Tests.** `TestReplaceRepeatsNoRecentETagOfADeletedBucket`, `TestPatchAndCompletionRepeatNoRecentETagOfADeletedBucket` and `TestCreateRepeatsAnETagOfADeletedBucketOnlyWithIdenticalBytes` fail without the fix.
