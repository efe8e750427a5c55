# Bug 369: an imported key got 503 after a change of `cluster.secret`

**Found by** an independent model, testing the operator's tools.

**How it showed.** The change invalidates every stored access key. A generated key then got 403, but an imported one got `503 SlowDown`, so its clients retried.

**Cause.** The gateway could not decrypt the secret, and returned that as its own failure. It also tried neither the key's other secret nor a newer map.

**Fix.** Such a secret matches no request. Signatures, Basic credentials and tokens share that code.

**Test.** `TestSecretImportedUnderAnotherClusterSecretMatchesNothing` fails without the fix. On real processes the answer went from 503 to 403.

**Cost.** None.
