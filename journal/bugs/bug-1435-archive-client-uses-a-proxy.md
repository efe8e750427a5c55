# Bug 1435: the client of an S3 archive obeys `HTTP_PROXY` (fixed)

**Found by** an independent model, on processes of c647f681.

Metadata servers with that variable sent every file of an `http://` archive to the proxy, including the unencrypted bodies. The manual says that no other address than the endpoint is tried. A redirect of a PUT was not followed.

**Cause.** `openBucket` kept the `Proxy` function of the SDK's default transport.

**Fix.** The transport has no proxy. Naming the variables in the manual lost, since a variable that is set for another purpose would still receive the bodies. A cluster that reached its archive only through such a proxy needs a direct route, or a reverse proxy as `--endpoint`.

**Test.** `TestBucketUsesNoProxyFromTheEnvironment`.
