# Bug 1368: valid tokens were refused after a rotation, or for a malformed certificate member

**Found by** an independent model, from reports about other programs.

**How it showed.** After a rotation with the same `kid`, or none, tokens got `InvalidIdentityToken` for up to five minutes. A key with a wrongly encoded `x5t` or `x5c` was ignored for ever.

**Cause.** Only an unknown key ID caused a fetch. The JWK decoder validates the members about certificates, which no verification reads.

**Fix.** A signature that no known key has made causes the same fetch as an unknown key ID, at most once a second for each issuer. The members `x5*` are removed before decoding.

**Cost.** A forged token with a known key ID waits for that fetch before it is refused.

**Tests.** `TestRotationNeedsNoNewKeyID` and `TestMembersThatNoVerificationReadsAreIgnored`.
