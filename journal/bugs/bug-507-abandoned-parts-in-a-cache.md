# Bug 507: refused multipart copies filled a cache with parts

**How it showed.** bazel-remote refreshes an entry with a multipart copy onto itself, and never aborts. Under `create-only` each completion got 403. 120 hits left 120 MiB in a cache of 64 MiB, which showed 31% used.

**Causes.** A completion was never identical (R31), and parts did not count toward a cache's size.

**Identical completions.** The gateway compares the listed parts with the current version, byte by byte. A part can be uploaded again between the comparison and the decision, with other bytes and the same MD5,
so the result names the requests that wrote the parts. The version takes the parts' pieces, and the upload ends. The record for a repeated Complete names the version that was kept.

**Abandoned parts.** An upload is evicted like an object that was written with its latest part. Owners find that time by a scan of the parts, which runs only in shards where a cache has uploads, at a tenth of the rate of other scans.
The removal is a logged decision, so no cutoff covers a part, and R20 to R22 are unchanged.

| Rejected | Why |
|---|---|
| Subtract all parts from the size | Abandoned parts would evict every object, and stay |
| Abort every upload that is idle for the minimum age, whenever the cache is full | A cache in use is always full, so one slow part would end its upload |
| Date each part in the usage tables | The early parts of an upload in progress would count as evicted, and stored tables have no dates for parts |
| Use the group's cutoff in place of `AbortBefore` | Expiry raises it too, which would abort uploads in a cache that has room |
| Count parts that no scan has dated as new | After a handoff or the upgrade, old parts would evict live objects |

**Quotas.** Parts already counted. A quota promises that nothing is deleted, so it aborts no upload; its refusal now names them.

**Tests.** The decision script `identical_uploads.txt` and `TestAbandonedUploadsCannotMakeACacheExceedItsSize`, which failed before. `TestMinioClient` makes bazel-remote's call.

**Measured.** With boto3, 120 identical copies of 1 MiB left no part. 120 refused ones left 44 MiB beside the 20 objects, which were all kept, in the cache of 64 MiB, within 10 s of the last (minimum age 1 s).

**Found on the way.** The scan first had a goroutine of its own, which shifted every simulated schedule. `TestFullServerRepairsACorruptRecord` and `TestOverloadOfEachRoleKeepsGoodputAndOwnership/backend/4`, which have no cache, then failed.
Without this change they fail for 6 and 3 of the seeds 1 to 16. The scan now runs in the entry remover's goroutine, which does not fix them.
