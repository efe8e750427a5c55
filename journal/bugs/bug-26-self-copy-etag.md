# Bug 26: a self-copy with a checksum changed the ETag, and revived a stale `If-Match`

**Found by** two independent models, testing conditions and the S3 API.

**How it showed.** A key went from A to B to A by replaces, and so had an opaque ETag. A copy onto itself with `x-amz-checksum-algorithm` gave it the MD5 of A again, and a replace that named the first A succeeded. A multipart ETag became an MD5 too.

**Cause.** That copy reads and writes the bytes, and its owner stored it like a put.

**Fix.** It keeps the ETag and the parts' sizes of the version that it read.

The manual promised both that a self-copy keeps the ETag, and that a write with `If-Match: <etag>` never does. The second rule stays, and the manual now says so: otherwise two self-copies that change the metadata under one `If-Match` would both succeed.

**Test.** `copies.txt` of `TestDecisions`, and `TestSelfCopyWithAChecksumKeepsTheETagAndParts`.

**Cost.** None.
