# Bug 1418: `role update` revoked running jobs that the role still trusted

**Found by** an independent model.

**How it showed.** After `--jwks-file` with the issuer's own keys, or the removal of one of two groups that a job was in, its requests got 403. Its token still got new credentials.

**Cause.** Credentials carried the signer's thumbprint only for a role with stored keys, and only the first matching element of an array.

**Fix.** They carry the thumbprint, and an element for each pattern, unless that exceeds their limit. All elements would make each request of a member of many groups large.

**Cost.** A job's requests carry 22 more bytes of claims.

**Test.** `TestJobOutlastsAnUpdateThatStillTrustsItsToken`.
