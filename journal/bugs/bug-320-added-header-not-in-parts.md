# Bug 320: the manual's flag did not keep a multipart copy of s3cmd alive

**Found by** an independent model, testing the workaround for [bug 105](bug-105-long-copy-times-out.md).

**How it showed.** Behind HAProxy, on slow storage links, each attempt at the first part of `s3cmd cp --add-header=amz-sdk-invocation-id:...` got 504.

**Cause.** s3cmd adds no header to UploadPartCopy, so the gateway reported no progress.

**Fix.** With the setting of [bug 306](bug-306-multipart-copy-of-two-versions.md), s3cmd copies in one request, which has the header. The same copy of 121 MiB then succeeded after 84 s.

**Test.** `TestS3cmdSendsAnAddedHeaderWithALargeCopy`, which fails without that setting.

**Cost.** That of bug 306.

[Bug 342](bug-342-copies-with-other-headers.md) later withdrew this command, and replaced its test.
