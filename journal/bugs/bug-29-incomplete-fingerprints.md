# Bug 29: different requests under one ID got the first one's answer

**Found by** two independent models, testing retries and the S3 API.

**How it showed.** Under one `Idempotency-Key`, DeleteObjects after a DeleteObject reported a deletion that did not happen. A body with the same MD5, an added checksum, an added condition or checksum type of an upload, and another expected size of a Complete all got the first answer.
A DeleteObjects that named one key with two ETags got a mismatch for its own second entry.

**Cause.** Fingerprints omitted these parameters, and both kinds of deletion had one scope.

**Fix.** The fingerprint adds an XXH3 of the body, the declared checksums and sizes, an upload's conditions, and the whole list of a DeleteObjects, which also has its own scope. A part's computed checksum is left out, because a retry after the upload's end computes none.

Fingerprints are stored, so each request also carries the one that format 3 computed, and an outcome matches by either. The new one is a hash of the old one, so a new outcome never matches by the old form.
That is why a new DeleteObject is not taken for an old entry of DeleteObjects, whose ID it has. A second stored fingerprint was rejected: it would add 9 bytes to every object.

A second condition on one key has an ID of its own. A model that tested the fix found that such an entry escaped the comparison with an earlier list, so it now runs after the key's first entry, and shares its mismatch.
If `7f9a478` refused such an entry, its retry after the upgrade is decided anew.

**Test.** `TestOtherParametersUnderOneIDAreRefused` and `TestDeleteObjectsReportsOnlyItsOwnDeletions`. `TestRetriesAcrossAnUpgradeGetTheirFirstOutcomes` repeats every kind of write against a cluster that `7f9a478` wrote.

**Cost.** A second hash of each body, and 9 bytes in each write's message. An outcome from before the upgrade is compared only by its earlier parameters. XXH3 is not cryptographic, but an ID's scope is one access key, so a sender could deceive only itself.
