# Bug 1314: a stale `If-Match` succeeds against other bytes with the same MD5 (open)

**Found by** an independent model at c647f681, on processes. It is a wrong answer, and needs content with a crafted MD5 collision.

A key was created with one body of a collision. The other was stored by an unconditional PUT, or under `conditional-only` by a delete and a create.
With the first ETag, a replace got 200 and lost the second version, `If-None-Match` got 304, and a range got 206 from the other bytes. That happened in two of two runs.

**Cause.** Every write but a replace gets the MD5 of its body as its ETag (`internal/metadata/version.go`). A displaced ETag is stored without a second digest.

**Fix, not tried.** Store a strong digest with the current and each displaced ETag, and give a write an opaque ETag if its MD5 repeats with another digest.

- A replace must keep its opaque ETag even with an equal digest (R28).
- A create after a delete skips the lookup of displaced ETags today, and needs it.
- The digest is a new stored field, which earlier versions lack. Clients that compare an ETag with the MD5 must still succeed for identical bytes.

**Options, from reading.** None was built. Each must keep R28, and must keep the MD5 of a write that repeats identical bytes, since tools compare it.

| Option | Obstacle |
|---|---|
| An opaque ETag for every write that repeats a recent MD5 | Identical uploads lose their MD5. |
| Compare the request's fingerprint, or the piece's checksum | The fingerprint also covers conditions and headers, so it differs for identical bytes. Neither resists a crafted collision. |
| Compare the bytes, as R31 does | Each identical overwrite reads two bodies, and a deleted version's bytes may be collected. |
| Store a truncated SHA-256 with each version, part and displaced ETag | It is the complete fix. It needs a new stored form, a second hash of every unsigned body, and an index read for each create, whose costs must be measured. Earlier versions have no digest. |

**Test.** `TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5` is expected to fail in both cases.
