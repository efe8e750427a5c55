# Bug 1510: copies of live bodies filled an archive for good (fixed)

**Found by** an independent model, as a regression of the fix of [bug 1345](bug-1345-deleted-bodies-stay-in-archive.md). A directory of 100 MiB had 60 MiB of bodies, of which 5% were deleted. It grew to 99 MiB and stayed there, the next 10 MiB were never shipped, and pruning left one restore point. With c647f681 it stayed at 60 MiB.

**Cause.** Each shard copies its live bodies at its own time, and a pack is freed only after all have. The first shards used the free space, so the others could never copy, and both the packs and their copies stayed needed.

**Fix.** The survey reads the directory's free space. It selects packs that are at least half live, the emptiest first, only while all their copies leave space for a quarter of the live bodies. Every owner selects the same packs, so those are freed, and the next ones follow.
Copying a pack in all shards at once lost: the kept points need the original for `--keep`, so the archive would still be full for that long.
The cost is that deleted bodies stay longer in an archive without that space, of which the status warns. S3 reports no free space, which was [bug 1513](bug-1513-copies-fill-a-quota.md).

**Test.** `TestCopiesOfLiveBodiesLeaveSpaceForNewOnes`.
