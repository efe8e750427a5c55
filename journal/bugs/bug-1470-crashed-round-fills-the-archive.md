# Bug 1470: the files of a crashed owner's round can keep an archive full (open)

**Found by** an independent model, as the remainder of [bug 1339](bug-1339-failed-rounds-fill-the-archive.md). If a metadata server crashes while its shipment fills the archive, no restore point follows until space is added. The same holds if a round leaves no space for its head, and for the files that an earlier release has left. No restore point is damaged.

**Cause.** Only the owner knows that these files are its own. Pruning deletes them once a later restore point has expired, and that point needs space.

**What a fix needs.** The planner would fence the earlier rounds in the map, and delete their files that the head does not need. Those may be the files of a clone's round in progress, so it must first hold the claim on the newest point (R63). A claim that lasts through failing rounds is copied with a snapshot, and then excludes nobody.

**Test.** `TestCrashedRoundLeavesNoFullArchive`, which is expected to fail.
