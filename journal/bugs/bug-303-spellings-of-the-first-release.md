# Bug 303: a retry with a quoted wildcard did not match its outcome from the first release

**Found by** an independent model, testing upgrades.

**How it showed.** A PUT with `If-None-Match: "*"` got 200 from `a7bf9d5`, and its retry got `400 IdempotencyParameterMismatch` after the upgrade.
The same held for copies, deletions, weak ETags, `If-Match: "*"`, a source's conditions, and a `+` in a copy's source. Multipart requests were decided again: a completion that had got 412 was applied.

**Cause.** The first release fingerprinted these parameters as they were sent. Later releases normalize them first.

**Fix.** If a request has an ID, and normalization changes its fingerprint, the gateway first asks for an outcome with the first release's fingerprint.
The write itself cannot carry that: a copy with a date already uses both fields for earlier fingerprints.

**Test.** `TestRetriesAcrossAnUpgradeGetTheirFirstOutcomes/format-1.tar.gz`, in which 38 of 76 retries differed before this fix.

**Cost.** One more round trip to the owner for such a request.

**What differs still,** by reading the code. A retry that is invalid now, such as one with an `If-None-Match` that no ETag can match, is refused before any outcome is read.
A retried CreateMultipartUpload with such a spelling gets its upload, but with the normalized condition in the suffix of the ID.
