# Bug 1513: copies of live bodies filled the quota of an S3 archive for good (fixed)

**Found by** an independent model, as the remainder of [bug 1510](bug-1510-copies-fill-the-archive.md). A service that accepted 90 MiB had 60 MiB of bodies. After 5% were deleted, their neighbors' copies filled it, and no restore point followed the next writes. None was damaged. It showed in one of two runs.

**Cause.** S3 has no request for the free space, so every pack with a deleted body was copied. The copies of some shards and the packs that the others needed then stayed together.

**Fix.** A store that reports no free space has none for copies until the coordinator has shown it. The coordinator stores temporary files, deletes them, and sends the owners the size that the archive has reached. The selection of packs is that of bug 1510 for every store. The map counts the postponed packs, and the status warns of them, in place of the log.

These options lost, without being built:

- A capacity from the operator: an existing backup would have none.
- A return to the earlier packs after a failed put: the kept points need the copies for `--keep`, and only a new point, which needs space, lets pruning delete them.
- A small fixed share of copies at a time: an archive with space would keep deleted bodies for many periods.
- A probe of directories too: it would fill a file system that other programs use.

**Cost.** In each period of `--keep` with copies, the probe uploads half of the live bodies and twice the copies, and does so again if the copies outgrow that. The first copies wait for it. A probe that reaches the quota can fail a round, which is repeated, and after a crash the next coordinator deletes its files. A put that fails for another reason also ends a probe, so one that has ended early is repeated, with a delay that doubles up to `--keep`. A quota that is lowered within `--keep` of a probe, or that a service enforces only later, is not seen.

**Test.** `TestCopiesOfLiveBodiesFillNoQuota`, `TestCrashedProbeLeavesNoFullArchive` and `TestStatusWarnsOfDeletedBodiesThatStayInTheArchive`.
