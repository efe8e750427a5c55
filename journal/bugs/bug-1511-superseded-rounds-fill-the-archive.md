# Bug 1511: rounds without a restore point can fill an archive for good (open)

**Found by** an independent model, as a remainder of [bug 1339](bug-1339-failed-rounds-fill-the-archive.md). One unreadable object stopped the restore points for several periods of `--keep`, while clients replaced 4 MiB of other objects each second. An archive of 80 MiB, which otherwise held about 30 MiB, was full after 50 s. No restore point followed the deletion of that object. None is damaged, and c647f681 does the same.

**Cause.** The other shards are shipped in each round, and pruning deletes only files from before a restore point. So the heads since the last one, and their replaced bodies, stay until another point has expired, and that point needs space.

**What a fix needs.** No later head needs a file from between the last point and the committed head that this head lacks (R49). Such a file may be a clone's, or one that a clone's head shares (R63), as in [bug 1470](bug-1470-crashed-round-fills-the-archive.md).

**Test.** `TestSupersededRoundsLeaveNoFullArchive`, which is expected to fail.
