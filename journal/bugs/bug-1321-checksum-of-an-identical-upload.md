# Bug 1321: an identical multipart upload was answered with an invalid checksum

**Found by** an independent model.

**How it showed.** Under `create-only`, the same bytes were uploaded in three parts and then in two. The second answer had the digest of two parts with the suffix `-3`.

**Cause.** The suffix came from the ETag, which an identical upload keeps from the earlier version.

**Fix.** It is the number of parts in the request, which also corrects the outcomes that are already stored.

**Test.** `TestAccessControl/identical_uploads`.
