# Bug 1753: other bytes repeat an ETag whose digest is not recorded (open)

**Found by** an independent model, from the limits of the fix of [bug 1314](bug-1314-stale-if-match-with-an-md5-collision.md). It needs content with a crafted MD5 collision.

**How it shows.** A key has one body of a collision, from before cluster version 13. A put of the other gets the same ETag, so a stale `If-Match` replaces bytes that its client has never read (P2).
By reading, the same holds for any version that has expired or was evicted, or that was displaced over two hours before.

**Cause.** The owner has no second digest to compare: the old version lacks one, an expiry writes nothing for each object, and a displaced ETag expires with the outcomes.

**Fix, not tried.** While the old version is current, the gateway can compare the bytes, as R31 does. Once a version and its record are gone, nothing distinguishes the key from a new one.
So the other cases need a record of every ETag for ever, or ETags that are not MD5s, which [clients verify](../etags.md).

**Test.** `TestOtherBytesRepeatNoETagOfAVersionWithoutADigest` is expected to fail.
