# Bug 1435: the client of an S3 archive obeys `HTTP_PROXY` (open)

**Found by** an independent model, on processes of c647f681.

Metadata servers with that variable sent every file of an `http://` archive to the proxy, including the unencrypted bodies. The manual says that no other address than the endpoint is tried. A redirect of a PUT was not followed.

**Cause.** `openBucket` keeps the `Proxy` function of the SDK's default transport.

**Test.** `TestBucketUsesNoProxyFromTheEnvironment` is expected to fail.
