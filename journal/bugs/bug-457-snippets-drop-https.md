# Bug 457: two snippets of the manual sent the secret unencrypted to an HTTPS endpoint

**Found by** an independent model, reading the procedures for clients.

**How it showed.** With an `https` endpoint, Bazel 7.7 opened six connections to a recording socket, and each began with the access key's secret in a plain `Authorization` header.

**Cause.** To insert the credentials, the snippet removed the endpoint's scheme and wrote `http`. That of ccache did the same. The others keep the scheme, or send only signatures.

**Fix.** Both keep the scheme. All six connections now begin with a TLS handshake. ccache has no HTTPS, and ends with "unknown remote storage scheme: https".

**Test.** `TestCacheSnippetsKeepTheSchemeOfTheEndpoint`, which failed for each snippet before.
