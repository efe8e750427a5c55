# Bug 307: s3cmd got 501 for a copy of an object that expires

**Found by** an independent model, testing the clients.

**How it showed.** In a bucket with a lifetime, `s3cmd modify`, `s3cmd cp --add-header` and multipart copies got `501 NotImplemented`.

**Cause.** s3cmd sends the headers of a HEAD response with its copy. A gateway refuses an `x-amz-` header that it does not know in requests, as `x-amz-expiration` was.

**Fix.** It ignores that header, and the five others that it only sends: `x-amz-abort-date`, `x-amz-abort-rule-id`, `x-amz-mp-parts-count`, `x-amz-bucket-region` and `x-amz-retry-after`. None selects a feature of S3.

**Tests.** `TestHeadersOfResponsesAreIgnoredInARequest` and `TestS3cmdCopiesAnObjectThatExpires`, which both failed before. The script that showed the bug passes.

**Cost.** None.
