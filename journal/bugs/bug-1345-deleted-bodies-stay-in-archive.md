# Bug 1345: deleted bodies stayed in the archive without limit (fixed)

**Found by** an independent model. 40 of 200 objects were deleted, and their bytes were still there after nine times `--keep`.

**Cause.** Only a pack that was over half dead was shipped again.

**Fix.** Any dead byte makes a pack sparse. File lists count their spans from cluster version 13, since the checksums would otherwise look like dead bytes. The period of the merges is shorter by two prunings, so that two merges, a survey, `--keep` and a pruning take at most three times `--keep`. A shard with over 1 GiB to copy continues in the next round.
The cost: with deletions in every pack, all live bodies are shipped again in each period, and the archive can hold about three times the live data. After a failed put, a merge copies nothing, but the copies before it could fill the archive, which is [bug 1510](bug-1510-copies-fill-the-archive.md). A weaker promise lost, since operators delete leaked secrets.

**Test.** `TestOneDeletedBodyLeavesTheArchiveWithinThreePeriods`, which also checks that no other pack is copied.
