# Bug 1100: the status shows the keys of failures, and the digest of a secret

**Found by** reading what reaches the holder of `monitoring.password`, who may list no bucket.

| Path | Result |
|---|---|
| A backup's failure | Named the key of a body that it could not read |
| `owner_errors` | Named the key of an index entry that did not decode |
| `configuration_mismatch` | Showed 32 bits of the SHA-256 of both values of `s3.secret_key`, against which a chosen secret can be guessed offline |
| Refusals and overloads | No leak: they name only access keys whose signature was verified |
| `/readyz`, disk errors, refused names | No leak: they name the map's keys, files and nodes |
| The archive's location | No leak: the status has the URL, and an endpoint with credentials is refused |

**Fix.** The status removes all quoted text from the two kinds of failure, and says only that a secret differs. The logs and `tenure backup create` keep the whole error.

Removing the keys from those errors lost: an operator needs them, the next new error would leak again, and the map may hold a failure that an earlier release wrote.

**Tests.** `TestStatusHasNoKeyOfAFailure`, `TestStatusHasNoDigestOfASecret`.
