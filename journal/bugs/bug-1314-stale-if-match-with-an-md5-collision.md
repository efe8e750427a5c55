# Bug 1314: a stale `If-Match` succeeded against other bytes with the same MD5

**Found by** an independent model at c647f681, on processes. It is a wrong answer, and needs content with a crafted MD5 collision.

A key was created with one body of a collision. The other was stored by an unconditional PUT, or under `conditional-only` by a delete and a create.
With the first ETag, a replace got 200 and lost the second version, `If-None-Match` got 304, and a range got 206 from the other bytes. That happened in two of two runs.

**Cause.** Every write but a replace got the MD5 of its body as its ETag. A displaced ETag was stored without a second digest.

**Fix.** From cluster version 13, each version, part and displaced ETag has the first 16 bytes of the body's SHA-256. A completion hashes its parts' digests.
A write that repeats the current or a recorded ETag with another digest gets an opaque one. A replace does so even with an equal digest (R28). A create now looks its ETag up too.

| Option that lost, from reading | Why |
|---|---|
| An opaque ETag for every write that repeats a recent MD5 | Identical uploads lose their MD5, which clients verify. |
| The request's XXH3, the piece's CRC, or 8 bytes of SHA-256 | 32 chained MD5 collisions give 2³² bodies, among which two share any public 64-bit hash. |
| A keyed hash of 8 bytes, such as HighwayHash | It is cheaper for unsigned bodies, but needs a secret that outlasts every rotation and restore. |
| Comparing the bytes, as R31 does | Each identical overwrite reads two bodies, and a deleted version's bytes may be collected. |

**Cost.** An object takes 17 more bytes in the log and the index, and a displaced ETag 15. A write without `If-Match` makes one more index lookup, which reads the backend only if the key had that ETag.
A body whose signature or checksum has its SHA-256 needs no hash. Any other and a patched document now do, which is [5.5 µs for 8 KiB](../body-hashing.md) on EPYC.
So does a copy, unless it takes a whole source that has the digest of its bytes: hashing those too [made a large copy a fifth slower](../cost-of-the-eighth-release.md).

| µs of CPU for each write: `scripts/bench peak` with signed bodies, 32 EPYC cores, three alternating runs | Before | After |
|---|---|---|
| Metadata servers | 21.3, 23.4, 21.4 | 21.6, 24.6, 22.6 |
| All servers | 145.5, 155.4, 145.0 | 138.8, 158.0, 145.2 |

**Limits.** A version from before cluster version 13 has no digest, so a write with its MD5 keeps that: an opaque ETag would fail every client that repeats an old upload and verifies the answer.
Expiry and eviction record no ETag, since they write nothing for each object. Both are [bug 1753](bug-1753-collision-with-a-version-without-a-digest.md).

**Tests.** `TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5` and `TestVersionOfAReplaceOrAPatchHasADigest` fail without the fix. `TestWriteOfIdenticalBytesKeepsItsMD5` and `TestWriteOverAVersionWithoutADigestKeepsItsMD5` bound it.
