# Bug 1752: a Complete repeats an ETag of a deleted bucket with other bytes (open)

**Found by** an independent model, from the limit of the fix of [bug 1419](bug-1419-etag-returns-in-a-recreated-bucket.md). It needs parts with a crafted MD5 collision.

**How it shows.** A key is uploaded in parts. The key and its bucket are deleted, the bucket is created again, and the other body of the collision is uploaded without `If-Match`.
It gets the first ETag, so a stale `If-Match` replaces bytes that its client has never read (P2).

**Cause.** A gateway searches deleted buckets only for a put. The owner computes a completion's ETag and digest, and reads only the current bucket.

**Fix, not tried.** The gateway derives the ETag from the request's parts, the predecessors return the digest that they have recorded for it, and the owner compares that. It needs a field in the reply and in the write.
An opaque ETag for each such completion needs none, and would fail the clients that verify S3's formula.

**Test.** `TestCompletionRepeatsAnETagOfADeletedBucketOnlyWithIdenticalBytes` is expected to fail.
