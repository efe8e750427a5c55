# Bug 32: a signature in the access log, HTML without the sandbox, and a secret over plain HTTP

**Found by** an independent model, testing access control.

| Symptom | Cause | Fix | Test in `internal/gateway/s3` |
|---|---|---|---|
| A presigned URL that was passed as a copy's source was logged with its signature | The log cut the source at `?`, which SDKs encode as `%3F` | `removeCredentials` removes a signed query and a password from a source and from a key, however often they are encoded. A key that merely holds `?` stays whole | `TestAccessLogOmitsTheCredentialsOfAMistakenURL` |
| A key without a grant used `response-content-type` under a public prefix, and got HTML without the sandbox | Both rules asked whether the request had credentials, and not what permitted it | A read that only a public prefix permits has no override, and always has the sandbox | `TestPublicPrefixGivesAKeyWithoutAGrantNoMoreThanAnAnonymousReader` |
| Basic credentials were accepted with `X-Forwarded-Proto: http, https` | The list was compared as a whole | Any member `http` refuses the request, and so does `proto=http` in `Forwarded` | `TestSecretIsRefusedIfAnyProxyReportsPlainHTTP` |

**Cost.** In a chain of proxies, an inner one that appends `http` now has Basic and Bearer requests refused. It must pass on the outer proxy's header unchanged.

**A regression of the fix.** An independent model found that the first patterns also shortened keys without credentials, such as an encoded URL with `%40` in its path. They now need a password before the first
slash, or `signature=`, and leave `REDACTED` in place of what they remove.
