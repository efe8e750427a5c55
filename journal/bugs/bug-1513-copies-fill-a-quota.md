# Bug 1513: copies of live bodies can fill the quota of an S3 archive for good (open)

**Found by** an independent model, as the remainder of [bug 1510](bug-1510-copies-fill-the-archive.md). A service that accepted 90 MiB had 60 MiB of bodies. After 5% were deleted, their neighbors' copies filled it, and no restore point followed the next writes. None is damaged. It showed in one of two runs.

**Cause.** S3 has no request for the free space, so every pack with a deleted body is copied. The copies of some shards and the packs that the others need then stay together.

**What a fix needs.** The operator would state the archive's capacity, or a shard would return to its spans in the earlier packs after a failed put.

**Test.** `TestCopiesOfLiveBodiesFillNoQuota`, which is expected to fail.
